# Each device has a connection of its own, and a gateway dies for good. Its devices connect elsewhere at their next request.
warm_up: 30s
populations:
  shoppers: {devices: 16_000, own_connection: true}
streams:
  checkouts: {mix: checkout, rate: 4_000}
faults:
  - {id: loss, kind: crash, target: {tier: gateway, zone: 0}, at: 10s, for: ever}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: good_share, from: 10s, to: 15s, min: 0.99}
  - {metric: p99_ms, from: 10s, to: 15s, max: 250}
