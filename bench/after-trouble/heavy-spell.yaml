# No fault: 15 s at twice what the cluster can take, and then a level load of a quarter of that. The spell leaves nothing behind.
duration: 42s
expects_refusals: true
populations:
  hurried: {patience: 10s, deadline: 2s}
  stock: {round_robin: true, foreign: {retry_after: [1s, 2s, 4s], obeys_hints: true}}
streams:
  hurried:
    population: hurried
    rate: [{at: 3s, rate: 35%}, {at: 5s, rate: 140%}, {at: 20s, rate: 140%}, {at: 20s, rate: 35%}]
  stock:
    population: stock
    mix: retail
    rate: [{at: 3s, rate: 15%}, {at: 5s, rate: 60%}, {at: 20s, rate: 60%}, {at: 20s, rate: 15%}]
thresholds:
  - {metric: good_share, from: 22s, to: 30s, min: 0.999}
  - {metric: good_share, from: 30s, min: 0.999}
  - {metric: p99_ms, from: 25s, max: 100}
