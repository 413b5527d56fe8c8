# The 4 s ledger stall at 70% of million.yaml. Checking it takes about 25 GB of disk.
warm_up: 40s
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000}
streams:
  checkout: {mix: checkout, rate: 700_000}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, during: stall, min: 0.99}
