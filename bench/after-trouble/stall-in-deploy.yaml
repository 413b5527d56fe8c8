# The store stalls while the other tiers are restarted one by one, beside a supervisor and an autoscaler.
duration: 45s
supervisor: {signals: ours}
autoscaler: {signals: ours}
populations:
  hurried: {deadline: 2s}
  patient: {deadline: 30s}
  stock: {round_robin: true, foreign: {retry_after: [1s, 2s, 4s], obeys_hints: true}}
streams:
  hurried: {population: hurried, rate: 10%}
  patient: {population: patient, rate: 10%}
  stock: {population: stock, rate: 10%}
faults:
  - {id: gateways, kind: rolling_restart, target: {tier: gateway}, at: 5s, for: 20s}
  - {id: pricing, kind: rolling_restart, target: {tier: pricing}, at: 5s, for: 20s}
  - {id: stall, kind: stalled_sync, target: {tier: store}, at: 11s, for: 3s}
thresholds:
  - {metric: finished_share, population: hurried, during: stall, min: 0.99}
  - {metric: finished_share, population: patient, during: stall, min: 0.99}
  - {metric: finished_share, population: stock, during: stall, min: 0.99}
  - {metric: restarts, max: 0}
