# Turns of 15 s in one cluster: the usual merchants, then half of all checkouts at one of them. Three pairs at 80% of
# capacity compare CPU, and three at 125% compare goodput. bench/cluster/turns prints them.
warm_up: 40s
duration: 180s
expects_refusals: true
market: {merchants: 5_000}
populations:
  shoppers: {devices: 200_000, patience: 2s}
streams:
  even:
    rate: [
      {at: 0s, rate: 80%}, {at: 15s, rate: 80%},
      {at: 15s, rate: 0}, {at: 30s, rate: 0},
      {at: 30s, rate: 80%}, {at: 45s, rate: 80%},
      {at: 45s, rate: 0}, {at: 60s, rate: 0},
      {at: 60s, rate: 80%}, {at: 75s, rate: 80%},
      {at: 75s, rate: 0}, {at: 90s, rate: 0},
      {at: 90s, rate: 125%}, {at: 105s, rate: 125%},
      {at: 105s, rate: 0}, {at: 120s, rate: 0},
      {at: 120s, rate: 125%}, {at: 135s, rate: 125%},
      {at: 135s, rate: 0}, {at: 150s, rate: 0},
      {at: 150s, rate: 125%}, {at: 165s, rate: 125%},
      {at: 165s, rate: 0}, {at: 180s, rate: 0}]
  hot:
    shape: {hot_merchant: 0.5, hot_product: 0.5}
    rate: [
      {at: 0s, rate: 0}, {at: 15s, rate: 0},
      {at: 15s, rate: 80%}, {at: 30s, rate: 80%},
      {at: 30s, rate: 0}, {at: 45s, rate: 0},
      {at: 45s, rate: 80%}, {at: 60s, rate: 80%},
      {at: 60s, rate: 0}, {at: 75s, rate: 0},
      {at: 75s, rate: 80%}, {at: 90s, rate: 80%},
      {at: 90s, rate: 0}, {at: 105s, rate: 0},
      {at: 105s, rate: 125%}, {at: 120s, rate: 125%},
      {at: 120s, rate: 0}, {at: 135s, rate: 0},
      {at: 135s, rate: 125%}, {at: 150s, rate: 125%},
      {at: 150s, rate: 0}, {at: 165s, rate: 0},
      {at: 165s, rate: 125%}, {at: 180s, rate: 125%}]
