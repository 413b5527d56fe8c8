# Alerts on what shoppers see, and a signal to scale on

## The problem

With every ledger frozen, the first page came after 94 s, and the first ticket blamed pricing. With every checkout getting 401, no alert was even pending. Failures under 5% could last for ever.
In a stall, the first attempts that reached pricing fell from 203 to 77 a second, and the store's to 0, so an autoscaler would have shrunk both.

Two goals leave little room: a total outage must page within 45 s, and a fault of 10 s with its 15 s of recovery must page nobody.

## Options

| For | Option | Verdict |
|---|---|---|
| Outages | A shorter `for` on the share of attempts that failed | Callers who wait out a stall get no answer for 30 s, so nothing is counted as failed. And 25 s of failure keep a 30 s window over 5% for 50 s. |
| | Definite answers under a tenth of the arrivals, over 30 s, twice running | Chosen. A blip of 25 s can fill the window only once. |
| The tier | A label on the alert | The suspect can change while the alert is pending, which would start its wait again. |
| | The deepest failing tier, looked up by the summary | Chosen. |
| Tokens | The share of 401s | A stranger could page at will. Paid checkouts must have fallen too. |
| A fall in paid checkouts | By some factor | A sale that sells out falls by 99%. Only none at all, after steady minutes, pages. |
| Burn rate | 14.4 times the budget over 1 h and over 5 min, at once | The retries of one blip can be 2.7% of an hour's attempts. It waits 10 min, which outlasts the short window. |
| Scaling | The admission controller's usual rate | It does not rise while many are refused, which is when to scale. |
| | The gateways' first attempts, by the flows that reach each tier | Level while a tier behind is frozen, but it fell from 39 to 5 a second with the gateway frozen. |
| | The same, held during faults and ceilings | Chosen. It did not move in any of the four freezes. |

Only the last two were run against each other. The other verdicts are reasoned, and `ops/alerts.test.yaml` has most of their cases.

## Results

One run of `bench/alerts/run`: Prometheus 2.42, one node in each tier and two shards, 40 checkouts a second without retries, on two cores that also compiled.

| Incident | First page | It says |
|---|---|---|
| Four times the load; stalls of 4 and 10 s | None | |
| Frozen ledger | 31 s | `PaymentsDown`, ledger |
| Frozen pricing | 35 s | `PaymentsDown`, pricing |
| One frozen shard | 40 s | `ShardWithoutLeader`, with the group |
| Frozen gateway | 39 s | `NoGateway` |
| Archive moved away | 64 s | `BackupBehind`, with the group |
| Token key retired | 38 s | `TokensRejected` |

What was scraped is `incidents.test.yaml`, which `MonitoringTest` replays against the rules.

## Wrong guesses

- The recording first expected the signal within 20% of the load. It stood at 55 for a load of 40 through all freezes: the first stall came while the sale was still in its window, and no rest was long enough to end the hold. So a run of faults keeps the signal too high. The test now asks that it move by under 10% in each incident.
- `ShardWithoutLeader` took the store's spares, which have no group, for a group without a leader. A cluster with a spare would have paged for ever.
