# One of the three zones dies for good. On `small` that takes one gateway of two, hence the rate.
streams:
  checkouts: {mix: checkout, rate: 45%}
faults:
  - {id: zone-loss, kind: crash, target: {zone: 0}, at: 5s, for: ever}
thresholds:
  - {metric: good_share, from: 10s, min: 0.9}
