# A 10 s stall leaves more to retry than fits under 1.2x in the 30 s that these callers will wait.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 10s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, during: stall, min: 0.4}
