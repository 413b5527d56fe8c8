# A 10 s stall, and every shopper has a 30 s deadline. They finish, and nobody waits much longer than the stall lasted.
populations:
  shoppers: {devices: 200_000, patience: 30s, deadline: 30s}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 10s}
thresholds:
  - {metric: finished_share, during: stall, min: 0.99}
  - {metric: wait_p99_s, during: stall, max: 12}
  - {metric: wait_p99_s, from: 5s, max: 12}
