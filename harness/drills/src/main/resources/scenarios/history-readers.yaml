# No fault. Merchants begin to ask for far more pages of their orders than the store can read. That may not cost a checkout.
duration: 24s
expects_refusals: true
market: {merchants: 200, products_per_merchant: 100}
populations:
  shoppers: {patience: 3s, deadline: 2s}
  readers: {devices: 2_000, patience: 3s}
streams:
  checkouts: {population: shoppers, rate: 30%}
  pages:
    population: readers
    mix: {orders: 1, newest_orders: 1}
    shape: {page_size: 100, merchant_skew: 0.5}
    rate: [{at: 6s, rate: 0}, {at: 6s, rate: 40%}]
thresholds:
  - {metric: finished_share, stream: checkouts, min: 0.9999}
  - {metric: p99_ms, stream: checkouts, max: 250}
