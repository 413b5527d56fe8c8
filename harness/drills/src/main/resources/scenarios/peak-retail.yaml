# The peak and the 4 s stall, with the traffic of an ordinary day.
topology: tallowpay
warm_up: 60s
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000}
streams:
  retail: {mix: retail, rate: 80_000}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 10s, for: 4s}
thresholds:
  - {metric: p99_ms, to: 10s, max: 50}
  - {metric: recovery_s, max: 1}
  - {metric: good_share, kind: [quote, cart_add, cart_remove], during: stall, min: 0.99}
