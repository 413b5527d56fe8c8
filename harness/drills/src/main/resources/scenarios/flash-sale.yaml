# A crowd buys limited stock, most of it from one merchant, while each shard stalls, is cut off and crashes. Other
# merchants hold their orders. The checker counts the units: those sold and those left must make up the stock.
market: {merchants: 20, stock: 100_000_000, hold: 5s}
streams:
  crowd:
    mix: {limited_checkout: 1}
    rate: 20%
    shape: {hot_merchant: 0.7}
    keys: {replayed: 1%, conflicting: 1%, racing: 1%}
  bystanders:
    mix: {checkout: 6, cart_add: 2, cart_set: 1, cart_read: 1, balance: 1, order_read: 1, payout: 1}
    rate: 15%
  merchants:
    mix: {capture: 8, void: 3, refund: 2, restock: 1, event_wait: 2, newest_orders: 1, products: 1, new_product: 2}
    rate: 2%
    shape: {page_size: 100}
faults:
  - {id: stall-0, kind: freeze, target: {group: 0}, at: 5s, for: 5s}
  - {id: stall-1, kind: freeze, target: {group: 1}, at: 25s, for: 5s}
  - {id: cut, kind: drop, target: {role: leader}, at: 45s, for: 5s}
  - {id: leaders, kind: crash, target: {role: leader}, at: 65s, for: 2s}
  - {id: ledgers, kind: crash, target: {tier: ledger}, at: 85s, for: 2s}
  - {id: cut-0, kind: drop, target: {group: 0}, at: 105s, for: 5s}
  - {id: cut-1, kind: drop, target: {group: 1}, at: 125s, for: 5s}
  - {id: crash-0, kind: crash, target: {group: 0}, at: 145s, for: 2s}
  - {id: crash-1, kind: crash, target: {group: 1}, at: 175s, for: 2s}
thresholds:
  - {metric: good_share, to: 4s, min: 0.99}
