# What 'demo' runs: ledger-stall with a shorter warm-up and audit, judged by the five promises alone.
# Its shoppers wait, as those of the Java client do by default.
warm_up: 14s
populations:
  shoppers: {devices: 50_000, deadline: 21s}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
