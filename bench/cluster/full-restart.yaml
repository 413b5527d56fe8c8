# Restarts under load, on folders that `bench/state fill` made. The shoppers are so few that each has hundreds of keys
# by then, so until the key filter is rebuilt nearly every checkout searches the whole store.
warm_up: 40s
duration: 180s
market: {merchants: 5_000}
populations:
  shoppers: {devices: 20_000, patience: 10s}
streams:
  checkouts: {mix: checkout, rate: 100_000}
faults:
  - {id: leader, kind: crash, target: {group: 0, role: leader}, at: 30s, for: 100ms}
  - {id: all, kind: crash, target: {tier: store}, at: 70s, for: 4s}
