# The peak and its stall, with a TLS connection for each of the 2 million devices. Then a third of the gateways die for
# good, and the handshakes that follow must not become the outage. It needs many machines.
topology: connected
warm_up: 120s
duration: 120s
market: {merchants: 12_500, products_per_merchant: 80}
populations:
  shoppers: {devices: 2_000_000, own_connection: true}
streams:
  checkout: {mix: checkout, rate: 80_000}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 10s, for: 4s}
  - {id: loss, kind: crash, target: {tier: gateway, zone: 0}, at: 60s, for: ever}
thresholds:
  - {metric: p99_ms, to: 10s, max: 50}
  - {metric: recovery_s, max: 1}
  - {metric: good_share, from: 60s, to: 70s, min: 0.99}
  - {metric: p99_ms, from: 60s, to: 70s, max: 250}
