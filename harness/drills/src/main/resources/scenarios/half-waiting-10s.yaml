# A 10 s stall, and half of the shoppers have a 30 s deadline. Their backlog must not keep the others out afterwards.
populations:
  waiting: {devices: 100_000, patience: 30s, deadline: 30s}
  hurried: {devices: 100_000, patience: 30s, deadline: 2s}
streams:
  waiting: {population: waiting, mix: checkout, rate: 35%}
  hurried: {population: hurried, mix: checkout, rate: 35%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 10s}
thresholds:
  - {metric: good_share, population: hurried, from: 16s, to: 17s, min: 0.9}
  - {metric: good_share, population: hurried, from: 16s, min: 0.9}
