# Only the ledger's retry allowance is lowered. That must cost checkouts their tickets, and cart edits none.
retry_share: {ledger: 0.03}
streams:
  checkouts: {mix: checkout, rate: 35%}
  carts: {mix: {cart_add: 1}, rate: 35%}
faults:
  - {id: stall, kind: freeze, target: {tier: store}, at: 5s, for: 4s}
thresholds:
  - {metric: finished_share, stream: checkouts, during: stall, max: 0.5}
  - {metric: finished_share, stream: carts, during: stall, min: 0.99}
