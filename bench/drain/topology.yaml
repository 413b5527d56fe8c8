opening_credit: 100_000_000
gateway: 6
pricing: 6
ledger: 6
store: 6
base_port: 5000
archive: none
hosts:
  a1: {address: 127.0.7.1, zone: a}
  a2: {address: 127.0.7.2, zone: a}
  b1: {address: 127.0.7.3, zone: b}
  b2: {address: 127.0.7.4, zone: b}
  c1: {address: 127.0.7.5, zone: c}
  c2: {address: 127.0.7.6, zone: c}
  load: {address: 127.0.7.7, tiers: []}
