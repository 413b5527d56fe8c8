# A gateway with half a core and a flood to refuse

## The problem

With [woken-gateway.md](woken-gateway.md) in place, refusal p99 still passed 100 ms at the end of `drop`, `hold` and `delay` on the callers' link, and after restarts. Each ends with seconds of
requests arriving at once, on a machine that is full.

All figures are from `small` and its load generator on 8-core virtual machines (AMD EPYC), one drill each. The machines slowed from 67 to 150 CPU-µs a checkout within the hour, so only runs of one table compare, and many were
nearer 100% of capacity than 85%.

## Where the time went

We sampled each thread's `schedstat` ten times a second, traced the scheduler once, and sorted the refusals by the tenth of a second in which they came.

| Cause | Seen |
|---|---|
| Fresh requests waited for backlogs | After a cut, each turn read 256 KiB of every hung connection. |
| The loop had 30 to 50% of a core | In the worst 300 ms it mostly waited behind the generator, which runs ten steps of niceness ahead of it. Often another core was idle meanwhile. |
| The generator's compiler and collector | Up to 2.3 and 2 cores, just as a fault ended. |
| The generator's own queue | Requests waited up to 350 ms for connections that it dialled one after another. That counts as the refusal's latency. |
| Young collections | 1 to 2 ms when calm. With 200 ms of calls queued they copied 4 to 8 MB, took 15 to 30 ms, and came every 120 to 200. |
| Serving late requests | Waiting for an age of 50 ms, and then serving 2,000 more, left little of the 100. |

A profile of the flood was flat: the largest entry had 7%.

## What was built

- **Backlogs take turns**, four in each, and answers to input that waited 25 ms leave without waiting for the turn's end. With one in each, a `hold` took up to half a second to clear.
- **A slow gateway is stricter.** It counts a request as late at 25 ms and serves a tenth as many late ones. It is slow while cold, beside a cut's backlog, and after a turn of 2,000 requests. Only an age
  of 50 ms prolongs that, or a crowded machine would stay strict for good.
- **A request that queues behind a cut's backlog on its own connection is caught by the cut**, and is reset after 50 ms like the rest. This is the only part that turns refusals into timeouts: about 1% of
  the fault's attempts in the drill that showed the case.
- **A cut is seen on idle connections**, to which a pool turns when its busy ones hang, and when our PING cannot even leave the machine.
- **One refusal serves a whole read.** Later requests of the same route get the first one's bytes with their own id, and open no stream.
- **A connection whose time is up before it is read is closed.** Setting hundreds up only to reset every stream took 200 ms.
- **The generator** has one C2 thread on 8 cores, and no longer keeps requests for a run of dials. Both take the harness's own cost out of the figure, so figures from before them are not like for like.

Both builds in turn on each of four machines, at 46,500 checkouts a second, with 4 s faults. Cells are refusal p99 in ms, and the range of the attempts that timed out. "After" lacks only the generator's dials and the larger young generation.

| | `hold` | `delay` | `drop` | `crash` |
|---|---|---|---|---|
| Before (`2e32237`) | 15, 45, 63, **120**; 78-83% | 68, **119**, **166**, 91; 8-33% | **183**, **118**, **162**, **138**; 73-92% | 59, 55, **156**, **115**; 8-37% |
| After (`85f2492`) | 40, 53, **237**, 45; 75-96% | 65, 88, 99, 63; 2-40% | 49, 44, 51, 50; 72-80% | 40, 34, 2, 66; 4-10% |

The third machine was past its capacity: before the first fault of "After", good answers had a p99 of 545 ms.

## The young generation

Both gateways' collections through four faults, at 42,000 a second, on the same four machines in turn:

| Of a 512 MiB heap | Collections | Over 10 ms | Paused in all (s) |
|---|---|---|---|
| An eighth | 630 | 134, 26, 103, 68 | 4.8, 2.0, 4.0, 3.0 |
| **A third** | 234 | 61, 12, 26, 12 | 2.0, 0.9, 1.4, 0.9 |

The longest pause did not fall, and refusal p99 was too noisy to show the gain: over both rows, a 10 s `hold` gave 59 to 198 ms and `delay` 53 to 141. Smaller heaps keep an eighth: they belong to topologies of hundreds of nodes, whose gateways queue little.

## What lost

| Option | Result |
|---|---|
| `SCHED_IDLE` for the inner tiers | The gateway's wait fell from 30-50% of the time to about 10%, except behind the generator. The tiers behind it lost more than that: recovery took up to 28 s, or never came. |
| Niceness 19 and short slices for the inner tiers | No gain. The generator is the rival that counts. |
| GOAWAY on a connection with a deep backlog, so that fresh requests go elsewhere (`announceClose()` in `Connection.giveWay`) | Worse: `hold` at 111 to 186 ms on four machines, and once 1.23 at the gateways. Callers had to dial just when they were busiest. The generator's dials had not been mended yet, so it may deserve another try. |
| Huge pages, with and without touching the heap first | `hold` 72 and 100 ms, `delay` 92 and 95: no gain. |
| Reset whatever is too late to refuse, whatever the cause | Not built. It would keep the promise by telling callers less. |

We had expected the collector to be the main cause, and the generator to be a bystander.

## Where it ended

`matrix --chain 4` at `90c337f`, with capacity searched just before: 26,000 to 43,000 a second on four machines. Cells are refusal p99 in ms and the share of attempts that timed out; `hold` and `delay` ran on two machines.

| | `freeze` | `drop` | `hold` | `delay` | `crash` | `rolling_restart` |
|---|---|---|---|---|---|---|
| 4 s | 49; 82% | 20; 71% | 56, 44; 75, 63% | 63, 52; 11, 14% | none refused; 16% | 27; 0% |
| 10 s | 56; 89% | none refused; 91% | 51, 38; 90, 89% | 68, 56; 2, 5% | 33; 8% | 32; 0% |

All met their recovery goals. The restarts were run again at 34,000 a second, on a capacity that was some minutes old. Refusals took 44 to 60 ms, but the chain failed `warm_checkouts`, at 61%. Of chaos seeds 1, 6, 9 and 10,
seed 6 had 155 ms: one gateway's refusals took up to 200 ms while two stores' disks were being put back, and we did not find why.

## What is left

- The end of a `delay` frees up to two seconds of requests from the callers' send buffers, 15,000 to 25,000 for each gateway. Nothing marks them as a backlog, so all are refused, and half a slow core needs 80 to 140 ms for that.
- Any stall of 100 to 200 ms at full load makes over a thousand slow refusals. That is too short to count as a pause.
- A whole machine that starts at once starves its gateways too: see [cpu-priority.md](cpu-priority.md#gateways-before-inner-tiers).
