# The full network: 250 processes for 80,000 requests a second.
opening_credit: 100_000_000
gateway: {nodes: 40, heap_mib: 256, turn_pause: 2ms}
pricing: {nodes: 120, heap_mib: 256, turn_pause: 2ms}
ledger: {nodes: 60, heap_mib: 128, turn_pause: 2ms}
store: {nodes: 30, heap_mib: 512, turn_pause: 1ms}
