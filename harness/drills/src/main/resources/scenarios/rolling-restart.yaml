# A deployment: the inner tiers' nodes are drained and restarted one by one, and no checkout is lost.
streams:
  checkouts: {mix: checkout, rate: 50%}
faults:
  - {id: pricing, kind: rolling_restart, target: {tier: pricing}, at: 5s, for: 10s}
  - {id: ledger, kind: rolling_restart, target: {tier: ledger}, at: 5s, for: 10s}
  - {id: store, kind: rolling_restart, target: {tier: store}, at: 20s, for: 15s}
thresholds:
  - {metric: good_share, from: 5s, to: 20s, min: 0.999}
  - {metric: finished_share, min: 1}
