# A 1 s stall, and then a quarter more load for two minutes. The growth must not be taken for the stall's retries.
duration: 126s
streams:
  checkouts:
    mix: checkout
    rate: [{at: 6s, rate: 55%}, {at: 6s, rate: 68.75%}]
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 1s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, min: 0.999}
  - {metric: refused_share, from: 7s, max: 0.001}
