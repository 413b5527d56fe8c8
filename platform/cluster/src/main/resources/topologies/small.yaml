# Every tier can lose a node, and the store has two shards.
opening_credit: 100_000_000
gateway: 2
pricing: 4
ledger: 3
store: 6
