# ledger-stall on the work that `capacity --mix checkout` measures.
market: {merchants: 50_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 2_000_000}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, during: stall, min: 0.99}
  - {metric: refusal_p99_ms, max: 20}
