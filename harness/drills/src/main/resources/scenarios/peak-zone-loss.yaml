# At the peak, a third of every tier dies for good.
topology: tallowpay
warm_up: 60s
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000}
streams:
  checkout: {mix: checkout, rate: 80_000}
faults:
  - {id: zone-loss, kind: crash, target: {zone: 0}, at: 10s, for: ever}
thresholds:
  - {metric: p99_ms, to: 10s, max: 50}
  - {metric: good_share, from: 15s, min: 0.9}
