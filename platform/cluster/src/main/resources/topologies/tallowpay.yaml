# The full network: 250 processes for 80,000 requests a second.
# A node here serves so few requests that wake-ups and compilation cost more than its code does;
# journal/full-size.md has the measurements.
opening_credit: 100_000_000
gateway:
  nodes: 40
  heap_mib: 256
  # Each turn starts with cold caches, which costs as much as twenty requests. On one machine this is the beat of all tiers.
  turn_pause: 10.5ms
  jvm_flags: &flags
    - -XX:+UseTransparentHugePages
    # Code that runs once a turn would take minutes to reach the usual 2^14 calls, and so the optimising compiler.
    - -XX:Tier2InvokeNotifyFreqLog=11
    - -XX:Tier2BackedgeNotifyFreqLog=16
pricing: {nodes: 120, heap_mib: 256, turn_pause: 500us, jvm_flags: *flags}
ledger: {nodes: 60, heap_mib: 128, turn_pause: 500us, jvm_flags: *flags}
store: {nodes: 30, heap_mib: 768, turn_pause: 500us, jvm_flags: *flags}
