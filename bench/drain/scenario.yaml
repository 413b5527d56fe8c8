# Each host in turn is drained, stopped, started and taken back into service. No checkout may be lost.
populations:
  shoppers: {patience: 30s, deadline: 30s}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: a1, kind: drain, target: {host: a1}, at: 5s, for: 40s}
  - {id: b1, kind: drain, target: {host: b1}, at: 45s, for: 40s}
  - {id: c1, kind: drain, target: {host: c1}, at: 85s, for: 40s}
  - {id: a2, kind: drain, target: {host: a2}, at: 125s, for: 40s}
  - {id: b2, kind: drain, target: {host: b2}, at: 165s, for: 40s}
  - {id: c2, kind: drain, target: {host: c2}, at: 205s, for: 40s}
thresholds:
  - {metric: finished_share, min: 1}
