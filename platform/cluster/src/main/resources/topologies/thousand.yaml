# 1,000 processes, for about 24 machines, or short runs on one large one. journal/thousand.md has the measurements.
opening_credit: 100_000_000
gateway:
  nodes: 160
  heap_mib: 96
  turn_pause: 4ms
  jvm_flags: &flags
    - -XX:+UseTransparentHugePages
    # As in tallowpay.yaml.
    - -XX:Tier2InvokeNotifyFreqLog=13
    - -XX:Tier2BackedgeNotifyFreqLog=19
pricing: {nodes: 480, heap_mib: 96, turn_pause: 2ms, jvm_flags: *flags}
ledger: {nodes: 240, heap_mib: 64, turn_pause: 500us, jvm_flags: *flags}
store: {nodes: 120, heap_mib: 192, turn_pause: 500us, jvm_flags: *flags}
