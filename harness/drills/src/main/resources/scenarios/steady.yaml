# No fault and room to spare: nothing is refused.
duration: 30s
streams:
  checkouts: {mix: checkout, rate: 60%}
thresholds:
  - {metric: refused_share, max: 0}
  - {metric: p99_ms, max: 50}
  - {metric: settlement_lag_s, max: 1}
