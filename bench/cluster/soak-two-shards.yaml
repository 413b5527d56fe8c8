# Half an hour on two shards, to show any drift. On the way a replica loses its disk and is sent a snapshot.
# bench/cluster/watch records memory, disk and settlement lag meanwhile.
warm_up: 40s
market: {merchants: 5_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 400_000, patience: 10s}
streams:
  checkouts: {mix: checkout, rate: 7_000}
duration: 30m
faults:
  - {id: snapshot, kind: empty_disk, target: {group: 0, role: follower, count: 1}, at: 17m, for: 1s}
thresholds:
  - {metric: p99_ms, from: 0m, to: 5m, max: 50}
  - {metric: p99_ms, from: 5m, to: 10m, max: 50}
  - {metric: p99_ms, from: 10m, to: 15m, max: 50}
  - {metric: p99_ms, from: 15m, to: 20m, max: 50}
  - {metric: p99_ms, from: 20m, to: 25m, max: 50}
  - {metric: p99_ms, from: 25m, to: 30m, max: 50}
  - {metric: memory_growth, max: 0.1}
