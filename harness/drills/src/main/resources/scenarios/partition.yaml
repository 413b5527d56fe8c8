# Every store leader is cut off from all other nodes for 10 s; the kernel drops the packets.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: partition, kind: drop, target: {role: leader}, at: 5s, for: 10s}
thresholds:
  - {metric: recovery_s, max: 2}
  - {metric: good_share, from: 8s, to: 15s, min: 0.9}
