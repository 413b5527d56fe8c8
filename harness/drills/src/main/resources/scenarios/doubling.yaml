# Organic traffic doubles at a stroke and still fits. It must not be mistaken for a retry storm.
duration: 20s
streams:
  checkouts:
    mix: checkout
    rate: [{at: 8s, rate: 35%}, {at: 8s, rate: 70%}]
thresholds:
  - {metric: good_share, from: 10s, to: 11s, min: 0.99}
  - {metric: good_share, from: 10s, min: 0.999}
