# The least that has a choice of pricing nodes, with every setting at its default.
gateway: 1
pricing: 2
ledger: 1
store: 3
