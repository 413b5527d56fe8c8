# Every tier can lose a node, and the store has two shards.
opening_credit: 100_000_000
gateway: {nodes: 2, heap_mib: 1024}
pricing: 4
ledger: 3
store: 6
