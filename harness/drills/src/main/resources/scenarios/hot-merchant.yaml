# One merchant takes half of all checkouts. `capacity --mix hot-merchant` shows what that costs.
streams:
  checkouts:
    mix: checkout
    rate: 85%
    shape: {hot_merchant: 0.5, hot_product: 0.5}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 10s, for: 4s}
thresholds:
  - {metric: good_share, to: 8s, min: 0.999}
  - {metric: recovery_s, max: 1}
