# For 2 million devices that each hold a connection, where a process may open only 20,000 files. Two thirds of these
# gateways can hold them all. journal/a-connection-each.md has runs of up to half that size.
opening_credit: 100_000_000
tls: true
gateway: {nodes: 180, turn_pause: 4ms}
pricing: {nodes: 30, turn_pause: 2ms}
ledger: {nodes: 30, heap_mib: 256, turn_pause: 500us}
store: {nodes: 30, heap_mib: 768, turn_pause: 500us}
