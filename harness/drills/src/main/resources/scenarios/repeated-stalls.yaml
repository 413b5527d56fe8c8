# Five stalls in a row. The retry budget must refill, so that the fifth goes like the first.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 2s, repeat: {times: 5, every: 20s}}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, from: 5s, to: 7s, min: 0.99}
  - {metric: finished_share, from: 85s, to: 87s, min: 0.99}
