# Behind the gateway, bunched calls wait; they are not dropped

## The problem

Every tier used to drop a call that had waited more than 150 ms, so that a node waking from a pause would not pass its backlog on as a burst. The fault
matrix showed that this broke one promise and did not keep another. With 200 ms added to every packet of one tier (8-core virtual machines, `small`):

| Delayed tier, 4 s and 10 s | Refusal p99, at about 2,000/s | at 21,000-33,000/s | Worst amplification, at about 2,000/s | at 21,000-33,000/s |
|---|--:|--:|--:|--:|
| pricing | 768, 1,060 ms | 1,254, 1,085 ms | 1.25, 1.34 | 1.17, 1.18 |
| ledger | 1,147, 1,101 ms | 1,193, 814 ms | 1.23, 1.24 | 1.18, 1.18 |

- A call dropped after 150 ms is a refusal slower than the promised 100 ms, by construction. With the store delayed, 41,749 of 303,496 refusals were slow, and
  all of them were stale drops. Those calls had well over a second of their deadline left.
- When the delay ends, the 200 ms of calls that were on the wire arrive at once. None of them looks stale, because the link's baseline has learned the delay. Under
  heavy load the concurrency limit had already thinned them out; under light load nothing had.

## Options

| Option | Why not |
|---|---|
| Drop the bunch too | Holds 1.2x, and adds more slow refusals. |
| Serve everything within its deadline | No slow refusals, and a larger burst. Retries already fill 0.167 of the 0.2, so a burst of 33 ms is too much. |
| Pace each connection by the time at which calls were sent | The backlog would drain at 3% of real time, and no faster when the edge sheds. |

These three were reasoned about, not built.

## Decision

What harms the next tier is not lateness but catching up. Calls that are all equally late come at their usual rate, and are served. A call is *bunched* if it is
read 15 ms sooner than its link's recent best, or if it lies more than 150 ms into a backlog. Bunched calls wait in a bounded siding and go on in the place of
retries, 0.15 for each first attempt that is on time, marked as retries. The store calls nobody, and serves whatever is within its deadline.

The gateway still drops stale work: nothing stops its callers from sending through a pause, so its backlog has no bound.

## What it did

In the next pass of the matrix, at 21,000-34,000/s, a delayed store gave no slow refusals, and no delayed inner tier passed 1.2x. The light load at which the bursts had shown was not run
again. The hope that slow refusals would go with the stale drops was wrong for the other two tiers: their p99 stayed at 550-1,966 ms over two passes. In the one history that we counted, the slow ones
now said `overloaded`, `stalled` or `retry_budget`: a node behind the delayed link still refuses for reasons of its own, and its refusal has to cross that link. We thought that only shedding everything at the edge would cure that;
[refusing early or not at all](late-refusals.md) did.
