opening_credit: 100_000_000
tls: true
standbys: never
gateway: 6
pricing: 1
ledger: 1
store: 3
