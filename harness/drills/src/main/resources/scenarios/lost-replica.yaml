# A follower dies with its disk. The operator declares it lost, and its seat is rebuilt while checkouts go on.
market: {past_checkouts: 500_000}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {kind: replace, target: {role: follower, count: 1}, at: 5s, for: 40s}
duration: 60s
thresholds:
  - {metric: worst_second_share, min: 0.9}
  - {metric: finished_share, min: 0.999}
