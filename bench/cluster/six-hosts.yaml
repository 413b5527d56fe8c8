# Two machines in each of three sites, and one that only sends load. List your own addresses.
opening_credit: 100_000_000
gateway: 6
pricing: 6
ledger: 6
store: 12
repair_after: 20s
base_port: 5000
archive: none
hosts:
  a1: {address: 192.0.2.1, zone: a}
  a2: {address: 192.0.2.2, zone: a}
  b1: {address: 192.0.2.3, zone: b}
  b2: {address: 192.0.2.4, zone: b}
  c1: {address: 192.0.2.5, zone: c}
  c2: {address: 192.0.2.6, zone: c}
  load: {address: 192.0.2.7, tiers: []}
