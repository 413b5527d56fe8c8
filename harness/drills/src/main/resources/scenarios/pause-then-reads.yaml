# No fault: a back end sends 300 checkouts a second, pauses for 2 s, and then reads 5,000 balances in 7 s.
duration: 25s
populations:
  backend:
    devices: 5_000
    foreign: {retry_after: [1s, 2s, 4s], obeys_hints: true}
streams:
  checkouts:
    mix: checkout
    rate: [{at: 10s, rate: 300}, {at: 10s, rate: 0}]
  balances:
    mix: {balance: 1}
    rate: [{at: 12s, rate: 0}, {at: 12s, rate: 715}, {at: 19s, rate: 715}, {at: 19s, rate: 0}]
thresholds:
  - {metric: refused_share, max: 0.001}
  - {metric: finished_share, min: 0.999}
