# A gateway takes more cores only when it needs them

## The problem

In `flash-crowd` a gateway's one loop was full of refusals, and goodput fell to a third of capacity. Admission has to stay on one thread: one queue, one pacer and one book are what make it simple.
But sockets, TLS, HTTP, tokens and JSON are most of the work, and belong to one connection each.

## Options

| Option | |
|---|---|
| More gateways | Works, but the operator must have guessed the crowd, and each has its own queue and memory of refusals. |
| I/O threads always | Built; `always` in the benchmark. Two more wake-ups for every request, at any load. |
| Fork and join within a turn, as Redis does | Not built. Netty's sockets and TLS would stay on the loop, and the loop would wait for the slowest helper on a full machine. |
| New connections to helpers, and GOAWAY to move the old | Not built. Callers would have to dial and shake hands at the worst moment, which [lost before](starved-gateway.md#what-lost). |
| **The loop serves alone until it is nearly full; then its connections move to three helpers, and later back** | Built. |

`bench/gateway/run`, measured as in [gateway-cost.md](gateway-cost.md): six HTTP/2 callers that each wait for a batch before they send the next. Three runs each.

| Load | Design | CPU-µs a request | Mean wait, µs | Requests a second |
|---|---|---|---|---|
| 600 a second | Always | 125, 117, 130 | 548, 524, 537 | |
| | **When needed** | 78, 72, 78 | 388, 345, 406 | |
| 30,000 a second | Always | 28, 25, 27 | 1,208, 1,203, 1,212 | 19,900: the callers could not keep their rate |
| | **When needed** | 16, 13, 13 | 583, 560, 553 | |
| Flat out | One loop | 4.4, 4.2, 5.8 | | 214,000, 230,000, 171,000 |
| | One helper | 5.4, 4.8, 5.1 | | 189,000, 216,000, 199,000 |
| | **Three helpers** | 8.6, 5.4, 6.4 | | 339,000, 496,000, 434,000 |
| Flat out, all refused | One loop | 3.2, 2.9, 3.2 | | 309,000, 326,000, 310,000 |
| | **Three helpers** | 5.6, 6.8, 5.7 | | 476,000, 417,000, 486,000 |

The stub costs the node's loop nothing, so one helper gains nothing here; in a cluster that loop also admits and calls pricing.

In `flash-crowd` on `small`, with 100% set at 60,000 a second and nine cores for the nodes, goodput through the crowd was about 35,000 a second with one loop and **56,000** with helpers. That is one run
each, and neither is a verdict: the generator, on three cores, fell a second behind at 200,000 attempts a second, and the first was stopped before its check.

## How it works

- `IoLoops` reads its threads' CPU time five times a second. `Spreading` moves connections out when the loop uses over 0.8 of a core, and back when all together use no more than one. It goes by CPU time and not
  by delay, since a loop that is starved of CPU would only lose by more threads. Helpers start when first needed, and sleep when they have no connection.
- The first version counted its cores once, at the start, and gathered only below half a core. A gateway that is confined to one core later, or has a quota, would then pay for helpers for as long as it
  was busy. Now it looks at its cores each time, and helpers that gain nothing are tried again after ever longer rests, up to 13 s. The figures above are of the first version. [A later entry](full-gateway.md#what-went-wrong-on-the-way) replaced the rests.
- A connection moves between two turns, with its requests in flight. Their answers are worded where they were read, and follow it.
- A helper hands the node's loop a turn's attempts as one task. At eight batches ahead it stands still, so the excess waits in its sockets, where its age shows and it takes no heap.

## What it costs

- A helper parses every body, because asking first whether the request would be refused takes a second crossing. So a refusal costs it nearly as much as an answer.
- Pipelined HTTP/1.1 requests run one at a time, and each now waits for two crossings. Against the stub, six such connections fell from 78,000 a second to between 9,000 and 49,000. A served request waits for the tiers anyway;
  a pipeline of refusals does slow down.
- Each helper has a third of the limits on connections and held bytes, so while connections move the whole can reach twice the limit.
- A gateway that is confined to one core and flooded with 115,000 requests a second still fails the audit's `--crowds`. With helpers on that one core, 26% of good answers took over 100 ms, and bystanders beside a hot shopper
  or merchant got 58 and 62%. Without them the figures were 8%, 46% and 60%, in a run that was void. So the helpers were not what cost fairness. The likely cause is that a full loop refuses late requests unread, and cannot know whose they are.

## `CatchUp` stays

We hoped that cheaper refusals would make its stricter rule for a slow gateway needless, which would have removed seven of its twelve constants. Both gateways of `small` went through four faults of 4 s, on 9 + 3 cores
of a crowded machine. Cells are refusal p99 in ms, and recovery in s.

| | Rate | `freeze` | `cpu_starvation` | `drop` | `delay` | Verdict |
|---|--:|---|---|---|---|---|
| Without the rule | 51,000 | 47; 4.0 | 18; 0.1 | 22; 0.1 | 72; 0.1 | Pass. Its twin with the rule overloaded the machine, and was stopped |
| With it | 47,000 | 138; 0.6 | 27; 0.1 | 89; 0.1 | 78; 0.1 | Void: the generator stalled |
| Without it | 47,000 | 161; 2.6 | 83; 0.1 | 69; never | 73; never | Void, likewise |

The runs are too noisy to prove that it is needed, but the only pair points that way, so it was kept. The 4.0 s of the first row were spent under the ceiling that follows a silence, with the gateways idle.
