# The faults of peak, peak-10s and peak-zone-loss in one run.
warm_up: 45s
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000}
streams:
  checkout: {mix: checkout, rate: 80_000}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 10s, for: 4s}
  - {id: long-stall, kind: freeze, target: {tier: ledger}, at: 50s, for: 10s}
  - {id: zone-loss, kind: crash, target: {zone: 0}, at: 95s, for: ever}
thresholds:
  - {metric: p99_ms, to: 10s, max: 50}
  - {metric: recovery_s, during: stall, max: 1}
  - {metric: recovery_s, during: long-stall, max: 1}
  - {metric: good_share, from: 100s, min: 0.9}
