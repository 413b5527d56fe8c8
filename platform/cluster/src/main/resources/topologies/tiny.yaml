# The least that runs: one node a tier, and one store group.
opening_credit: 100_000_000
gateway: 1
pricing: 1
ledger: 1
store: 3
