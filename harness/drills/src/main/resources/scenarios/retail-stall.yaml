# A stalled ledger must cost no quote and no cart edit.
streams:
  retail: {mix: retail, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: good_share, kind: quote, during: stall, min: 0.99}
  - {metric: good_share, kind: [cart_add, cart_remove], during: stall, min: 0.99}
  - {metric: good_share, kind: [quote, cart_add, cart_remove], min: 0.99}
  - {metric: finished_share, kind: checkout, during: stall, min: 0.99}
