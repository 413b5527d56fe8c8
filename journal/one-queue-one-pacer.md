# One queue and one pacer

## The problem

Release 0.3.0 (`71d69aa`, which is the losing design in full) refused every request in a stall and booked its return. That keeps the
bound and loses few checkouts, but a 4 s stall cost the stalled shoppers 15 s at the median and 23 s at the p99, even when they had said that they could wait 30.
The bound was enforced in six places. We ran scenarios that we had not tuned for, on `small` on 8-core virtual machines, one run each:

| Scenario | 0.3.0 | This design |
|---|---|---|
| `waiting-shoppers`: p99 wait | 23.1 s | 4.0 s |
| `stock-clients`: stalled checkouts finished | 77.3% | over 99% |
| `flapping-link`, `dark-zone`: refusal p99 | 876 ms, 8.4 s | under 100 ms (see the last section) |

The two designs were not both kept behind a switch. The old one is a commit, and was run from its release archive on the same machines.

## What the pacer is

A first attempt earns its own send and 0.175 of another. Overdue calls come out of that spare, because they may all land in one second.

| Option | What happened |
|---|---|
| A sliding window: completions in the last second plus calls in flight stay under 1.19 times the first attempts | Reasoned. It is exact and needs no constant, but it is bang-bang: after a 150 ms pause it admits retries for 850 ms and then refuses first attempts for 110. It also charges ordinary latency, so at 25 ms no full book fits. |
| A strict bucket, in which overdue calls can take a first attempt's own send | Reasoned. It would prove the bound for any delay, and inner tiers would need no queue. But a store that gets 400 ms slower would cost a fifth of all checkouts for 15 s, to prevent a bunch that cannot reach any tier. |
| **A bucket with a floor: a first attempt always pays for itself** | Chosen. `PacerTest` holds it to every window for hold-ups of up to 170 ms. Longer bunches still wait in the inner tiers' pending queues, which therefore stay. |

It replaced `BurstGuard` in three places. With the queue, `flapping-link` went from 1.27x to 1.17x; we did not run the pacer without the queue.
We also removed the inner tiers' rule that retries give way to held calls, and put it back: with pricing delayed the matrix then gave 1.21x and 1.27x. We think that the pacer had taken a
saturated machine's latency for the usual one.
Its price is that it cannot tell a slow store, which is harmless, from a slow ledger. On a machine with no CPU to spare (p99 150 to 220 ms before the fault) it
refuses some booked retries, and `ledger-stall` then finished 98% and 81%.

## Who waits

We expected one queue for everybody, earliest deadline first. Two things changed that.

- **A request with a 2 s deadline must not wait at all.** If the path closes behind it, it can only end as a slow refusal, or be relabelled a timeout. So it is
  decided at once, and may overdraw the pacer. That is earliest deadline first with two classes, and needs no heap.
- **Fair dequeuing is wrong for a stall.** The backlog is conserved. If small merchants always go first, all of it settles on the largest: with a tenth of the
  traffic, 4 s of backlog is 40 s of its own. First come first served gives everybody D. Fairness is judged when a request joins.

The predicted wait is simply the age of the oldest request, or the queue's length at the usual rate if that is more.

## Wrong guesses

| Guess | What we saw | Now |
|---|---|---|
| The oldest request can be the probe | In simulation, probes with 30 s deadlines piled up behind the stall and landed together: 1.23x with 2 gateways, 3.3x with 40, 9.5x with 160. Part of that was a model without inner refusals. | A probe may be refused however late, and comes back to the queue. |
| It can then go back to the front | One request that can never be served would keep a quiet path closed. | The newest is the probe, and the order is kept. |
| A released request is "accepted", and inner tiers hold it | A store leader that has stood down would hold it to its deadline. | It comes back once. The second time it is held, or refused, so that it cannot take all the sends. |
| With no first attempts the queue may drain freely | A gateway that wakes from a pause has had none either, and its timer runs before its sockets are read. | Only after ten ticks awake. |
| Joining needs 10 s of slack also when the path is open | Reasoned: after a 10 s stall, callers with 15 s deadlines would all pass the queue, and those in it would expire on 2% of the traffic. | 1 s. |
| Every gateway may overdraw for booked retries and give its spare to others | 1.206x with 160 gateways at 3 a second each. | Under 100 a second, the spare is kept while slots are out. |

Sending a refused waiter again makes the gateway a retrying layer. We accepted that because the device is then not retrying, the refusal is definite,
and the same pacer pays: nothing multiplies. The alternative, synthetic probes, would be 20 a second on each of 6,400 routes.

## Whether our client waits

Simulation (`Shop`), 4,000 a second at 70% of capacity, patience spread evenly from 5 to 30 s:

| Stall | Deadlines | Stalled checkouts lost | Wait of all, p50 and p99 | Wait of the stalled, p50 |
|---|---|--:|--:|--:|
| 4 s | 2 s | 28.7% | 0, 16.2 s | 10.2 s |
| 4 s | the patience | 5.6% | 1.2, 5.7 s | 3.9 s |
| 10 s | 2 s | 60.8% | 0, 23.4 s | 14.8 s |
| 10 s | the patience | 21.9% | 6.0, 10.9 s | 9.3 s |

Waiting loses a fifth to a third as many, and costs the median shopper time. It is the default. Those whom it still loses have under 11 s of patience.

## What is still open

- **The constants were not halved.** In `overload` and the gateway's `admission`, one count of named numbers went from 160 to 178. The queue added its own, and the ceiling after a
  silence, the swamping rule and the rations for late requests all stayed. Each has tests that we did not expect a smaller rule to pass, and we did not try.
- **Short patience under the bound.** In `mixed-crowd` we lose 21% of the stalled checkouts, half of them stock clients who state no patience and are given slots that they will not
  wait for. Rivals that reach 1.7x lose 0.4%. None of them keeps the bound there.
- **Identical reads.** `dark-zone` reached 1.25x and 1.27x behind the gateway, 10 to 30 s after its last fault. Our guess, not checked: a merchant's unmarked reads of one page are one
  intention, so one answer makes all their retries look new. Counting refusals for each intention would feed itself, as callers who give up leave debt.
- **A deadline that a slow recovery outlasts** ends as a slow refusal. Calling it a timeout would keep the promise as measured and tell the caller less.

## A relabelling, stated as one

A read whose call is lost with a silent link was answered 503, up to 8 s late, and counted as a slow refusal. A write with the same fate is `unknown`, and
counts as a timeout. Silence takes 130 ms to notice, so no such read can be refused within 100. It now gets 504. Its caller waits exactly as long as before.
