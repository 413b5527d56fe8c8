# A whole tier is killed and comes back with cold code and an empty copy of the catalog.
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: restart, kind: crash, target: {tier: pricing}, at: 5s, for: 4s}
thresholds:
  - {metric: recovery_s, max: 5}
