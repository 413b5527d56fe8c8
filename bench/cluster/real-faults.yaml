# Faults that you inflict on real machines, at these times after --start-at. See docs/scenarios.md.
duration: 285s
# Nearly empty accounts are declined; the thresholds below judge the time before the faults.
expects_refusals: true
market: {merchants: 5_000, products_per_merchant: 20, nearly_empty_share: 0.02}
populations:
  shoppers: {devices: 200_000, patience: 20s}
streams:
  checkouts: {mix: checkout, rate: 10_000, keys: {replayed: 0.01, conflicting: 0.002, racing: 0.002}}
  others: {mix: {cart_add: 4, cart_remove: 1, balance: 2, refund: 1, top_up: 1}, rate: 2_000}
faults:
  - {id: power-two, kind: power_loss, external: true, target: {tier: store}, at: 10s, for: 10s}
  - {id: power-all, kind: power_loss, external: true, target: {tier: store}, at: 45s, for: 10s}
  - {id: partition, kind: drop, external: true, target: {tier: store, zone: 0}, at: 80s, for: 10s}
  - {id: skew, kind: clock_step, external: true, target: {tier: store}, at: 105s, for: 3s}
  - {id: skewed-partition, kind: drop, external: true, target: {tier: store, zone: 1}, at: 125s, for: 10s}
  - {id: unskew, kind: clock_step, external: true, target: {tier: store}, at: 150s, for: 3s}
  - {id: destroy, kind: empty_disk, external: true, target: {tier: store, zone: 2}, at: 168s, for: 5s}
  - {id: lean-on-new, kind: drop, external: true, target: {tier: store, zone: 0}, at: 258s, for: 10s}
thresholds:
  - {metric: good_share, stream: checkouts, to: 9s, min: 0.99}
  - {metric: applied_share, stream: checkouts, to: 9s, min: 0.97}
