# A million checkouts a second, for hosts.yaml with over 20 machines and 8 more that send the load. See journal/million.md.
warm_up: 40s
duration: 20s
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000, patience: 2s}
streams:
  checkout: {mix: checkout, rate: 1_000_000}
thresholds:
  - {metric: good_share, min: 0.999}
  - {metric: p99_ms, max: 50}
