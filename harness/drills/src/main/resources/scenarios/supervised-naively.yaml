# As `supervised`, but probes look at error rates and scaling at CPU. It is expected to fail.
supervisor: {signals: naive}
autoscaler: {signals: naive}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: stalled_sync, target: {tier: store}, at: 8s, for: 10s}
thresholds:
  - {metric: restarts, max: 0}
  - {metric: scaling_moves, max: 0}
