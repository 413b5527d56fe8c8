# Every sync takes 50 ms longer from now on. The limits must learn that, and not shed for ever.
streams:
  checkouts: {mix: checkout, rate: 50%}
faults:
  - {id: slower, kind: slow_sync, delay: 50ms, target: {tier: store}, at: 5s, for: ever}
thresholds:
  - {metric: good_share, from: 20s, min: 0.99}
