# A storm of overlapping faults, whose kinds, victims and times are drawn from --seed.
streams:
  checkouts:
    mix: checkout
    rate: 70%
    keys: {replayed: 0.002, conflicting: 0.002, racing: 0.002}
  retail: {mix: retail, rate: 15%}
chaos:
  - {at: 5s, for: 10s, faults: 3}
