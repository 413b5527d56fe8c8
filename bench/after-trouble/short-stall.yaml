# A stall of 2 s among callers of four manners, all with short deadlines. The spare of their patience pays for every retry.
duration: 35s
populations:
  ours: {patience: 20s, deadline: 1s}
  obedient: {round_robin: true, foreign: {retry_after: [1s, 2s, 4s], obeys_hints: true}}
  eager: {deadline: 1s, foreign: {retry_after: [500ms, 500ms, 500ms, 500ms], jitter: 0.5, sends_deadline: true, marks_retries: true}}
  blind: {foreign: {retry_after: [1s, 2s, 4s, 8s], reconnects: true}}
streams:
  ours: {population: ours, rate: 25%}
  obedient: {population: obedient, rate: 10%}
  eager: {population: eager, rate: 10%}
  blind: {population: blind, rate: 5%}
faults:
  - {id: stall, kind: freeze, target: {tier: ledger}, at: 5s, for: 2s}
thresholds:
  - {metric: finished_share, population: ours, during: stall, min: 0.99}
  - {metric: finished_share, population: obedient, during: stall, min: 0.99}
