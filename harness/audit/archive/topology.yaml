# A small heap makes a store flush, merge and outgrow its caches and filters in minutes.
gateway: 2
pricing: 2
ledger: 2
store: {nodes: 6, heap_mib: 128}
opening_credit: 100000000
