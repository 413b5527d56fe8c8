# One store leader's disk turns slow, and its followers' do not. Its callers must hardly notice.
streams:
  checkouts: {mix: checkout, rate: 50%}
faults:
  - {id: slow, kind: slow_sync, delay: 500ms, target: {role: leader, group: 0}, at: 5s, for: 10s}
thresholds:
  - {metric: good_share, from: 8s, min: 0.99}
  - {metric: p99_ms, from: 8s, to: 15s, max: 100}
