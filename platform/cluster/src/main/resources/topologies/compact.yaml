# Sized to the machine. A node is one event loop, so more cores mean more nodes; a few busy
# nodes fill their batches and cost less for each request than many idle ones.
opening_credit: 100_000_000
gateway: {nodes_per_core: 0.25, heap_mib: 1024}
pricing: {nodes_per_core: 0.09375, heap_mib: 1024}
ledger: {nodes_per_core: 0.09375, heap_mib: 1024}
store: {nodes_per_core: 0.28125, heap_mib: 1024}
