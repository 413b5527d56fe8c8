# 1,000 processes, for short runs on one large machine.
opening_credit: 100_000_000
gateway: {nodes: 160, heap_mib: 96, turn_pause: 2ms}
pricing: {nodes: 480, heap_mib: 96, turn_pause: 2ms}
ledger: {nodes: 240, heap_mib: 64, turn_pause: 2ms}
store: {nodes: 120, heap_mib: 192, turn_pause: 2ms}
