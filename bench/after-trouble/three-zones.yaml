opening_credit: 100_000_000
gateway: {nodes: 3, heap_mib: 768}
pricing: 3
ledger: 3
store: 3
