# The full network: 250 processes for 80,000 requests a second.
# A node here serves so few requests that wake-ups and compilation cost more than its code does;
# journal/full-size.md has the measurements.
opening_credit: 100_000_000
gateway:
  nodes: 40
  heap_mib: 256
  turn_pause: 4ms
  jvm_flags: [-XX:+UseTransparentHugePages]
pricing:
  nodes: 120
  heap_mib: 256
  turn_pause: 3ms
  jvm_flags: [-XX:+UseTransparentHugePages, -XX:TieredStopAtLevel=1]
ledger:
  nodes: 60
  heap_mib: 128
  turn_pause: 3ms
  jvm_flags: [-XX:+UseTransparentHugePages, -XX:TieredStopAtLevel=1]
store:
  nodes: 30
  heap_mib: 512
  turn_pause: 1ms
  jvm_flags: [-XX:+UseTransparentHugePages]
