# One follower returns with an empty disk, and is sent its group's whole state while checkouts go on.
market: {past_checkouts: 500_000}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: rebuild, kind: empty_disk, target: {role: follower, count: 1}, at: 5s, for: 1s}
thresholds:
  - {metric: recovery_s, max: 0.5}
  - {metric: good_share, from: 5s, to: 10s, min: 0.9}
  - {metric: good_share, from: 10s, min: 0.9}
