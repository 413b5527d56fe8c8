# No fault: a script imports prices, and rests for 1 s in every 5. A caller's pause is no reason to refuse it.
duration: 40s
market: {merchants: 2_000, products_per_merchant: 50}
populations:
  script:
    devices: 1_000
    foreign: {retry_after: [1s, 2s, 4s], obeys_hints: true}
streams:
  prices:
    mix: {price_change: 1}
    shape: {merchant_skew: 0, product_skew: 0}
    rate: [{at: 0s, rate: 1_000}, {at: 4s, rate: 1_000}, {at: 4s, rate: 0}]
    repeat_every: 5s
thresholds:
  - {metric: refused_share, max: 0.001}
  - {metric: finished_share, min: 0.999}
