# Our own client meets the 4 s stall behind a round-robin balancer, so a booked retry seldom reaches the gateway that booked it.
populations:
  shoppers: {devices: 200_000, round_robin: true}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
thresholds:
  - {metric: recovery_s, max: 1}
  - {metric: finished_share, during: stall, min: 0.99}
