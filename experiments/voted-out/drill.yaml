# A zone dies for good. A minute later the survivors of every store group are killed and launched, one zone at a time.
market: {merchants: 5_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 500_000}
streams:
  checkouts: {mix: checkout, rate: 35_000}
warm_up: 20s
faults:
  - {id: zone, kind: crash, target: {zone: 0}, at: 3s, for: ever}
  - {id: first, kind: crash, target: {tier: store, zone: 1}, at: 63s, for: 100ms}
  - {id: second, kind: crash, target: {tier: store, zone: 2}, at: 98s, for: 100ms}
duration: 135s
