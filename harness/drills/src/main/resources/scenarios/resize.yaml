# Pricing and the ledger get more nodes, and then fewer than they began with. No second may lose a tenth of its goodput.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: more, kind: apply, nodes: {pricing: 6, ledger: 5}, at: 5s, for: 25s}
  - {id: fewer, kind: apply, nodes: {pricing: 3, ledger: 2}, at: 35s, for: 15s}
duration: 65s
thresholds:
  - {metric: worst_second_share, min: 0.9}
  - {metric: finished_share, min: 0.999}
