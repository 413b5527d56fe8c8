# BUSY=0.75 bench/packets bench/lost-zone.yaml. WIDTH=2000 fixes the link's packets a second.
# Add DIALS=30 to ration the survivors' new connections.
topology: bench/lost-zone-topology.yaml
warm_up: 30s
duration: 72s
populations:
  shoppers: {devices: 10_000, own_connection: true}
streams:
  checkouts: {mix: checkout, rate: 400}
faults:
  - {kind: crash, target: {name: [gateway-2, gateway-5]}, at: 12s, for: ever}
thresholds:
  - {metric: good_share, from: 14s, to: 32s, min: 0.6}
  - {metric: good_share, from: 52s, to: 72s, min: 0.6}
  - {metric: finished_share, from: 12s, to: 42s, min: 0.6}
