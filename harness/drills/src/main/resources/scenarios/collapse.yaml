# Run with --policy naive: a 4 s stall, and over a minute afterwards in which to recover.
duration: 75s
streams:
  checkouts: {mix: checkout, rate: 50%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
