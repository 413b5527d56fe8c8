# The busiest ledger node gets a tenth of a CPU, but stays up. Traffic must leave it.
streams:
  checkouts: {mix: checkout, rate: 50%}
faults:
  - {id: grey, kind: cpu_starvation, cpu: 0.1, target: {tier: ledger, count: 1, pick: busiest}, at: 5s, for: 10s}
thresholds:
  - {metric: good_share, from: 7s, min: 0.99}
  - {metric: p99_ms, from: 7s, to: 15s, max: 100}
