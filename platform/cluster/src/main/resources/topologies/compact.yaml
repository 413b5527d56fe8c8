# Sized to the machine. A node is one event loop, so more cores mean more nodes; a few busy
# nodes fill their batches and cost less for each request than many idle ones.
# The heaps are large so that collections are too rare to set the p99.
opening_credit: 100_000_000
gateway: {nodes_per_core: 0.1875, heap_mib: 2048}
pricing: {nodes_per_core: 0.09375, heap_mib: 2048}
ledger: {nodes_per_core: 0.09375, heap_mib: 2048}
store: {nodes_per_core: 0.28125, heap_mib: 2048}
