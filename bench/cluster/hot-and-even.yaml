# Turns of 5 s in one cluster: the usual merchants, then half of all checkouts at one of them. Ten pairs at 80% of
# capacity compare CPU, and ten at 140% compare goodput; bench/cluster/turns prints them. A turn is shorter than a
# large merge, which therefore weighs on both sides.
warm_up: 40s
duration: 200s
expects_refusals: true
market: {merchants: 5_000}
populations:
  shoppers: {devices: 200_000, patience: 2s}
streams:
  even:
    rate: [
      {at: 0s, rate: 80%}, {at: 5s, rate: 80%}, {at: 5s, rate: 0}, {at: 10s, rate: 0},
      {at: 10s, rate: 80%}, {at: 15s, rate: 80%}, {at: 15s, rate: 0}, {at: 20s, rate: 0},
      {at: 20s, rate: 80%}, {at: 25s, rate: 80%}, {at: 25s, rate: 0}, {at: 30s, rate: 0},
      {at: 30s, rate: 80%}, {at: 35s, rate: 80%}, {at: 35s, rate: 0}, {at: 40s, rate: 0},
      {at: 40s, rate: 80%}, {at: 45s, rate: 80%}, {at: 45s, rate: 0}, {at: 50s, rate: 0},
      {at: 50s, rate: 80%}, {at: 55s, rate: 80%}, {at: 55s, rate: 0}, {at: 60s, rate: 0},
      {at: 60s, rate: 80%}, {at: 65s, rate: 80%}, {at: 65s, rate: 0}, {at: 70s, rate: 0},
      {at: 70s, rate: 80%}, {at: 75s, rate: 80%}, {at: 75s, rate: 0}, {at: 80s, rate: 0},
      {at: 80s, rate: 80%}, {at: 85s, rate: 80%}, {at: 85s, rate: 0}, {at: 90s, rate: 0},
      {at: 90s, rate: 80%}, {at: 95s, rate: 80%}, {at: 95s, rate: 0}, {at: 100s, rate: 0},
      {at: 100s, rate: 140%}, {at: 105s, rate: 140%}, {at: 105s, rate: 0}, {at: 110s, rate: 0},
      {at: 110s, rate: 140%}, {at: 115s, rate: 140%}, {at: 115s, rate: 0}, {at: 120s, rate: 0},
      {at: 120s, rate: 140%}, {at: 125s, rate: 140%}, {at: 125s, rate: 0}, {at: 130s, rate: 0},
      {at: 130s, rate: 140%}, {at: 135s, rate: 140%}, {at: 135s, rate: 0}, {at: 140s, rate: 0},
      {at: 140s, rate: 140%}, {at: 145s, rate: 140%}, {at: 145s, rate: 0}, {at: 150s, rate: 0},
      {at: 150s, rate: 140%}, {at: 155s, rate: 140%}, {at: 155s, rate: 0}, {at: 160s, rate: 0},
      {at: 160s, rate: 140%}, {at: 165s, rate: 140%}, {at: 165s, rate: 0}, {at: 170s, rate: 0},
      {at: 170s, rate: 140%}, {at: 175s, rate: 140%}, {at: 175s, rate: 0}, {at: 180s, rate: 0},
      {at: 180s, rate: 140%}, {at: 185s, rate: 140%}, {at: 185s, rate: 0}, {at: 190s, rate: 0},
      {at: 190s, rate: 140%}, {at: 195s, rate: 140%}, {at: 195s, rate: 0}, {at: 200s, rate: 0}]
  hot:
    shape: {hot_merchant: 0.5, hot_product: 0.5}
    rate: [
      {at: 0s, rate: 0}, {at: 5s, rate: 0}, {at: 5s, rate: 80%}, {at: 10s, rate: 80%},
      {at: 10s, rate: 0}, {at: 15s, rate: 0}, {at: 15s, rate: 80%}, {at: 20s, rate: 80%},
      {at: 20s, rate: 0}, {at: 25s, rate: 0}, {at: 25s, rate: 80%}, {at: 30s, rate: 80%},
      {at: 30s, rate: 0}, {at: 35s, rate: 0}, {at: 35s, rate: 80%}, {at: 40s, rate: 80%},
      {at: 40s, rate: 0}, {at: 45s, rate: 0}, {at: 45s, rate: 80%}, {at: 50s, rate: 80%},
      {at: 50s, rate: 0}, {at: 55s, rate: 0}, {at: 55s, rate: 80%}, {at: 60s, rate: 80%},
      {at: 60s, rate: 0}, {at: 65s, rate: 0}, {at: 65s, rate: 80%}, {at: 70s, rate: 80%},
      {at: 70s, rate: 0}, {at: 75s, rate: 0}, {at: 75s, rate: 80%}, {at: 80s, rate: 80%},
      {at: 80s, rate: 0}, {at: 85s, rate: 0}, {at: 85s, rate: 80%}, {at: 90s, rate: 80%},
      {at: 90s, rate: 0}, {at: 95s, rate: 0}, {at: 95s, rate: 80%}, {at: 100s, rate: 80%},
      {at: 100s, rate: 0}, {at: 105s, rate: 0}, {at: 105s, rate: 140%}, {at: 110s, rate: 140%},
      {at: 110s, rate: 0}, {at: 115s, rate: 0}, {at: 115s, rate: 140%}, {at: 120s, rate: 140%},
      {at: 120s, rate: 0}, {at: 125s, rate: 0}, {at: 125s, rate: 140%}, {at: 130s, rate: 140%},
      {at: 130s, rate: 0}, {at: 135s, rate: 0}, {at: 135s, rate: 140%}, {at: 140s, rate: 140%},
      {at: 140s, rate: 0}, {at: 145s, rate: 0}, {at: 145s, rate: 140%}, {at: 150s, rate: 140%},
      {at: 150s, rate: 0}, {at: 155s, rate: 0}, {at: 155s, rate: 140%}, {at: 160s, rate: 140%},
      {at: 160s, rate: 0}, {at: 165s, rate: 0}, {at: 165s, rate: 140%}, {at: 170s, rate: 140%},
      {at: 170s, rate: 0}, {at: 175s, rate: 0}, {at: 175s, rate: 140%}, {at: 180s, rate: 140%},
      {at: 180s, rate: 0}, {at: 185s, rate: 0}, {at: 185s, rate: 140%}, {at: 190s, rate: 140%},
      {at: 190s, rate: 0}, {at: 195s, rate: 0}, {at: 195s, rate: 140%}, {at: 200s, rate: 140%}]
