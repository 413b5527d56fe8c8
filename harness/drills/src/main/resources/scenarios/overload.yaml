# Three times what the cluster can take, for ten minutes. Goodput stays at 90% of capacity.
duration: 610s
expects_refusals: true
streams:
  checkouts:
    mix: checkout
    rate: [{at: 5s, rate: 70%}, {at: 10s, rate: 300%}]
thresholds:
  - {metric: goodput_per_s, from: 10s, min: 90%}
  - {metric: goodput_per_s, from: 550s, min: 90%}
  - {metric: p99_ms, from: 10s, max: 100}
  - {metric: p99_ms, from: 550s, max: 100}
  - {metric: memory_growth, max: 0.1}
  - {metric: settlement_lag_s, max: 5}
