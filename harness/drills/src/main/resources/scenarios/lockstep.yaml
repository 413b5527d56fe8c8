# 50,000 foreign clients retry on one fixed schedule, unmarked, at any gateway, whatever the hints say.
populations:
  ours: {devices: 50_000}
  foreign:
    devices: 50_000
    foreign: {retry_after: [1s, 2s, 4s, 8s]}
streams:
  ours: {population: ours, mix: checkout, rate: 35%}
  foreign: {population: foreign, mix: checkout, rate: 35%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
thresholds:
  - {metric: finished_share, population: ours, during: stall, min: 0.99}
  # No wave restarts the trouble.
  - {metric: good_share, population: ours, from: 10s, min: 0.9}
  - {metric: p99_ms, from: 10s, max: 100}
