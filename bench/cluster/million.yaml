# A million checkouts a second. With hosts.yaml it takes about 21 machines, and 6 more that send the load.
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
