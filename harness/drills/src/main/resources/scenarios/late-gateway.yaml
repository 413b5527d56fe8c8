# A gateway that was down for two minutes starts just as a 4 s stall ends. It has seen none of the first attempts
# whose unmarked retries a round-robin balancer now sends it.
populations:
  stock:
    devices: 200_000
    round_robin: true
    foreign: {retry_after: [1s, 2s, 4s, 8s], jitter: 0.3}
streams:
  checkouts: {mix: checkout, rate: 30%}
faults:
  - {id: down, kind: crash, target: {name: gateway-1}, at: 4s, for: 120s}
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 120s, for: 4s}
