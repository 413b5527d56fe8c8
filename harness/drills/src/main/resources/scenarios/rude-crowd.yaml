# Every kind of request and of bad habit at once, with accounts running dry and prices changing, through a stall.
expects_refusals: true
market: {nearly_empty_share: 0.02}
populations:
  ours: {devices: 50_000, latency: 20ms}
  impatient:
    devices: 10_000
    patience: 10s
    foreign: {retry_after: [100ms, 100ms, 100ms], submits_twice: 0.05, pays_again: 0.3, polls_unknown: true}
  timers:
    devices: 5_000
    clock_offset: 400ms
    read_bytes_per_s: 50_000
    foreign: {retry_after: [1s, 2s, 4s], jitter: 0.5, obeys_hints: true}
streams:
  shopping:
    population: ours
    mix: retail
    rate: 30%
    keys: {replayed: 0.01, conflicting: 0.01, racing: 0.01}
  back-office:
    population: ours
    mix: {refund: 2, top_up: 2, price_change: 1, balance: 5, cart_read: 5}
    rate: 2%
  rush: {population: impatient, mix: checkout, rate: 5%, burst: 10}
  subscriptions: {population: timers, mix: checkout, rate: 2%, aligned_to: 1s}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 4s}
thresholds:
  - {metric: good_share, kind: quote, min: 0.99}
