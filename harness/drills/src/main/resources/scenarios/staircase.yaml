# How latency grows with load: ten steps up to --capacity, 6 s each.
# The highest step whose two thresholds hold is the capacity; those above it are expected to fail.
duration: 60s
expects_refusals: true
streams:
  checkouts:
    mix: checkout
    rate:
      - {at: 1s, rate: 35%}
      - {at: 6s, rate: 35%}
      - {at: 7s, rate: 40%}
      - {at: 12s, rate: 40%}
      - {at: 13s, rate: 45%}
      - {at: 18s, rate: 45%}
      - {at: 19s, rate: 50%}
      - {at: 24s, rate: 50%}
      - {at: 25s, rate: 56%}
      - {at: 30s, rate: 56%}
      - {at: 31s, rate: 63%}
      - {at: 36s, rate: 63%}
      - {at: 37s, rate: 71%}
      - {at: 42s, rate: 71%}
      - {at: 43s, rate: 79%}
      - {at: 48s, rate: 79%}
      - {at: 49s, rate: 89%}
      - {at: 54s, rate: 89%}
      - {at: 55s, rate: 100%}
      - {at: 60s, rate: 100%}
thresholds:
  - {metric: good_share, from: 2s, to: 6s, min: 0.999}
  - {metric: p99_ms, from: 2s, to: 6s, max: 50}
  - {metric: good_share, from: 8s, to: 12s, min: 0.999}
  - {metric: p99_ms, from: 8s, to: 12s, max: 50}
  - {metric: good_share, from: 14s, to: 18s, min: 0.999}
  - {metric: p99_ms, from: 14s, to: 18s, max: 50}
  - {metric: good_share, from: 20s, to: 24s, min: 0.999}
  - {metric: p99_ms, from: 20s, to: 24s, max: 50}
  - {metric: good_share, from: 26s, to: 30s, min: 0.999}
  - {metric: p99_ms, from: 26s, to: 30s, max: 50}
  - {metric: good_share, from: 32s, to: 36s, min: 0.999}
  - {metric: p99_ms, from: 32s, to: 36s, max: 50}
  - {metric: good_share, from: 38s, to: 42s, min: 0.999}
  - {metric: p99_ms, from: 38s, to: 42s, max: 50}
  - {metric: good_share, from: 44s, to: 48s, min: 0.999}
  - {metric: p99_ms, from: 44s, to: 48s, max: 50}
  - {metric: good_share, from: 50s, to: 54s, min: 0.999}
  - {metric: p99_ms, from: 50s, to: 54s, max: 50}
  - {metric: good_share, from: 56s, to: 60s, min: 0.999}
  - {metric: p99_ms, from: 56s, to: 60s, max: 50}
