# The store grows from 2 groups to 5. No second may lose a tenth of its goodput.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: growth, kind: apply, nodes: {store: 15}, at: 5s, for: 90s}
duration: 107s
thresholds:
  - {metric: worst_second_share, min: 0.9}
  - {metric: finished_share, min: 0.999}
