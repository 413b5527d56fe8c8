# midnight-sale.yaml for shoppers with the client's default deadline, who send once and wait out the stall at the gateway.
warm_up: 60s
duration: 56s
market: {merchants: 50_000, products_per_merchant: 20, stock: 850_000}
populations:
  shoppers: {devices: 2_000_000, deadline: 30s}
streams:
  checkouts:
    mix: checkout
    rate: [{at: 0s, rate: 57_000}, {at: 26s, rate: 570_000}]
  crowd:
    mix: {limited_checkout: 1}
    shape: {hot_merchant: 1}
    rate: [{at: 0s, rate: 3_000}, {at: 26s, rate: 30_000}]
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 36s, for: 4s}
thresholds:
  - {metric: good_share, to: 34s, min: 0.99}
  - {metric: applied_share, stream: crowd, to: 34s, min: 0.99}
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, during: stall, min: 0.99}
