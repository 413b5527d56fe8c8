# For 2 million devices that each hold a connection and a standby, where a process may open only 20,000 files.
# journal/at-scale-0.5.2.md has a run.
opening_credit: 100_000_000
tls: true
gateway: {nodes: 270, turn_pause: 4ms}
pricing: {nodes: 30, turn_pause: 2ms}
ledger: {nodes: 30, heap_mib: 256, turn_pause: 500us}
store: {nodes: 30, heap_mib: 768, turn_pause: 500us}
