# No gateway answers, so nobody gets a ticket. The devices' return must still stay under 1.2x.
populations:
  shoppers: {patience: 90s}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: silence, kind: freeze, target: {tier: gateway}, at: 5s, for: 10s}
thresholds:
  - {metric: recovery_s, max: 1}
