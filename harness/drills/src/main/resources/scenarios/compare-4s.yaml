# For 'compare': a 4 s stall near capacity, with callers who wait 30 s.
streams:
  checkouts: {mix: checkout, rate: 85%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
warm_up: 30s
