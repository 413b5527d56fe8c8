# The peak, with a 10 s ledger stall.
topology: tallowpay
warm_up: 60s
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000}
streams:
  checkout: {mix: checkout, rate: 80_000}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 10s, for: 10s}
thresholds:
  - {metric: p99_ms, to: 10s, max: 50}
  - {metric: recovery_s, max: 1}
