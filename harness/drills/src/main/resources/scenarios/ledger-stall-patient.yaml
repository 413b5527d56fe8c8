# The 10 s stall again, with callers who can wait 90 s: nearly all of them finish.
populations:
  shoppers: {patience: 90s}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 10s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, during: stall, min: 0.99}
