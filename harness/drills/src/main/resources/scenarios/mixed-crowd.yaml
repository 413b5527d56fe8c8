# For 'compare': the 4 s stall, with patience spread from 5 to 30 s, and a mix of our own and stock clients.
populations:
  patient: {devices: 70_000, patience: {from: 5s, to: 30s}, deadline: 30s}
  hurried: {devices: 70_000, patience: {from: 5s, to: 30s}, deadline: 2s}
  stock:
    devices: 60_000
    patience: {from: 5s, to: 30s}
    round_robin: true
    foreign: {retry_after: [1s, 2s, 4s], obeys_hints: true}
streams:
  patient: {population: patient, mix: checkout, rate: 25%}
  hurried: {population: hurried, mix: checkout, rate: 25%}
  stock: {population: stock, mix: checkout, rate: 20%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
