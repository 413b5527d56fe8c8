# Every store leader dies for good. Recovery counts from that moment, and so includes the elections.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: failover, kind: crash, target: {role: leader}, at: 5s, for: ever}
thresholds:
  - {metric: recovery_s, max: 2}
  - {metric: finished_share, from: 5s, to: 8s, min: 0.99}
