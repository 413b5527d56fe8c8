# A marketplace's day: offers with tax and fees, refunds, and a drop whose units are ordered by card. The card processor hangs
# twice, nodes stall, crash and are cut off, and the store grows from 2 groups to 4. The checker adds up money, fees and units,
# and holds the feed, which is followed throughout, against every merchant's own events.
duration: 200s
expects_refusals: true
market:
  merchants: 50
  stock: 3_000
  hold: 5s
  processor_hangs: [{at: 22s, for: 4s}, {at: 118s, for: 10s}]
populations:
  shoppers: {devices: 100_000}
  fans: {devices: 50_000}
streams:
  shop:
    population: shoppers
    mix: marketplace
    rate: 1_500
    keys: {replayed: 1%, conflicting: 1%, racing: 1%}
  drop:
    population: fans
    mix: {card_offer: 40, refund: 2, capture: 3, void: 1, order_read: 2, restock: 1}
    rate: 300
    shape: {hot_merchant: 0.5}
    keys: {replayed: 1%, conflicting: 1%, racing: 1%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
  - {id: leaders, kind: crash, target: {role: leader}, at: 40s, for: 2s}
  - {id: cut, kind: drop, target: {role: leader}, at: 60s, for: 5s}
  - {id: ledgers, kind: crash, target: {tier: ledger}, at: 85s, for: 2s}
  - {id: growth, kind: apply, nodes: {store: 12}, at: 110s, for: 70s}
  - {id: giver, kind: crash, target: {group: 0, role: leader}, at: 125s, for: 3s}
thresholds:
  - {metric: good_share, to: 4s, min: 0.99}
  - {metric: applied_share, stream: shop, kind: checkout, to: 4s, min: 0.99}
  - {metric: finished_share, stream: shop, min: 0.99}
