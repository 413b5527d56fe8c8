# Half an hour on one shard, to show any drift; then its leader is killed with 11 million keys stored.
warm_up: 40s
market: {merchants: 5_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 200_000, patience: 10s}
streams:
  checkouts: {mix: checkout, rate: 6_000}
faults:
  - {id: kill, kind: crash, target: {group: 0, role: leader}, at: 30m, for: 100ms}
thresholds:
  - {metric: p99_ms, from: 0m, to: 5m, max: 50}
  - {metric: p99_ms, from: 5m, to: 10m, max: 50}
  - {metric: p99_ms, from: 10m, to: 15m, max: 50}
  - {metric: p99_ms, from: 15m, to: 20m, max: 50}
  - {metric: p99_ms, from: 20m, to: 25m, max: 50}
  - {metric: p99_ms, from: 25m, to: 30m, max: 50}
  - {metric: memory_growth, max: 0.1}
