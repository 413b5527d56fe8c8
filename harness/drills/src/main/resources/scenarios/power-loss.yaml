# Every store node loses power at once. Whatever was acknowledged must still be there.
streams:
  checkouts: {mix: checkout, rate: 50%}
  carts: {mix: {cart_add: 4, cart_remove: 1}, rate: 20%}
faults:
  - {id: power, kind: power_loss, target: {tier: store}, at: 5s, for: 2s}
thresholds:
  - {metric: recovery_s, max: 5}
