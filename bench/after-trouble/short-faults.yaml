# Six short faults, each of another kind. Soon after the last, answers are as quick as before the first.
duration: 45s
populations:
  hurried: {deadline: 2s}
  stock: {round_robin: true, foreign: {retry_after: [1s, 2s, 4s], obeys_hints: true}}
streams:
  hurried: {population: hurried, rate: 25%}
  stock: {population: stock, rate: 20%}
faults:
  - {id: ledgers, kind: freeze, target: {tier: ledger}, at: 5s, for: 500ms}
  - {id: gateway, kind: freeze, target: {tier: gateway, count: 1}, at: 9s, for: 700ms}
  - {id: leader, kind: freeze, target: {role: leader, count: 1}, at: 13s, for: 700ms}
  - {id: pricing, kind: freeze, target: {tier: pricing}, at: 17s, for: 500ms}
  - {id: syncs, kind: stalled_sync, target: {tier: store}, at: 21s, for: 500ms}
  - {id: gateways, kind: freeze, target: {tier: gateway}, at: 25s, for: 1s}
thresholds:
  - {metric: p99_ms, to: 5s, max: 100}
  - {metric: p99_ms, from: 30s, to: 38s, max: 150}
  - {metric: p99_ms, from: 38s, max: 150}
