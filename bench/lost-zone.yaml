# A zone's gateways crash behind a narrow link, and come back: BUSY=0.75 bench/packets bench/lost-zone.yaml
topology: bench/lost-zone-topology.yaml
warm_up: 30s
duration: 82s
populations:
  shoppers: {devices: 10_000, own_connection: true}
streams:
  checkouts: {mix: checkout, rate: 400}
faults:
  - {kind: crash, target: {name: [gateway-2, gateway-5]}, at: 12s, for: 40s}
thresholds:
  - {metric: good_share, from: 20s, to: 52s, min: 0.9}
  - {metric: good_share, from: 52s, to: 82s, min: 0.9}
  - {metric: finished_share, from: 12s, to: 42s, min: 0.9}
