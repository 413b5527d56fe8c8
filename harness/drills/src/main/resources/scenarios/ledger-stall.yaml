# Every ledger node is frozen for 4 s. It must stay a 4 s blip, and cost almost no checkout.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, during: stall, min: 0.99}
  - {metric: refusal_p99_ms, max: 20}
