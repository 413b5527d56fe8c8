# Seven processes for each 8-core machine. List your own machines; the tiers grow with them.
# With a multiple of three machines, each leads one shard and lies in one zone.
opening_credit: 100_000_000
tls: false
gateway: {nodes_per_core: 0.25, heap_mib: 1024, turn_pause: 1ms}
pricing: {nodes_per_core: 0.125, heap_mib: 1024}
ledger: {nodes_per_core: 0.125, heap_mib: 1024, turn_pause: 1ms}
store: {nodes_per_core: 0.375, heap_mib: 1024}
base_port: 5000
archive: none
hosts:
  a: 192.0.2.1
  b: 192.0.2.2
  c: 192.0.2.3
