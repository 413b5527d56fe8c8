# For 'compare': a 10 s stall near capacity, with callers who wait 90 s.
populations:
  shoppers: {patience: 90s}
streams:
  checkouts: {mix: checkout, rate: 85%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 10s}
warm_up: 30s
