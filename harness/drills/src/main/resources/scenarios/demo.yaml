# What 'demo' runs: ledger-stall with a shorter warm-up and audit, judged by the five promises alone.
warm_up: 14s
populations:
  shoppers: {devices: 50_000}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
