# The three zones lose power one after another.
duration: 65s
streams:
  checkouts: {rate: 30%}
faults:
  - {id: disks-0, kind: power_loss, target: {zone: 0, tier: store}, at: 5s, for: 3s}
  - {id: others-0, kind: crash, target: {zone: 0, tier: [gateway, pricing, ledger]}, at: 5s, for: 3s}
  - {id: disks-1, kind: power_loss, target: {zone: 1, tier: store}, at: 22s, for: 3s}
  - {id: others-1, kind: crash, target: {zone: 1, tier: [gateway, pricing, ledger]}, at: 22s, for: 3s}
  - {id: disks-2, kind: power_loss, target: {zone: 2, tier: store}, at: 39s, for: 3s}
  - {id: others-2, kind: crash, target: {zone: 2, tier: [gateway, pricing, ledger]}, at: 39s, for: 3s}
