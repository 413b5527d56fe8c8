# A supervisor and an autoscaler watch our signals through a 10 s stall. Neither may act on a healthy node.
supervisor: {signals: ours}
autoscaler: {signals: ours}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: stalled_sync, target: {tier: store}, at: 8s, for: 10s}
thresholds:
  - {metric: restarts, max: 0}
  - {metric: scaling_moves, max: 0}
