# Refuse early, or not at all

## The problem

Refusals are promised within 100 ms. In the fault matrix that broke in 40 of 112 cases, and the worst were not slow by a little:

| Fault, 4 s, at 28,600 checkouts/s on 8 cores | Refusal p99 | Who refused |
|---|--:|---|
| Stalled sync; full disk | 1,966 ms | The store, when writes that were waiting for the log reached their deadline |
| 200 ms on every link of pricing | 1,577 ms | Inner retry budgets, inner gates, and sidings at the deadline |
| The same for ledgers | 707 ms | The same |

The outside audit found two more: a price that could not be read (1,962 ms), and a deposed leader's waiting writes (405 ms). Each had been seen as a
bug of its own. They are one: some node decides to refuse when the caller has already waited, or when the way back is long. And since the promise is a percentile
of refusals, it does not help that they are few. A delayed link causes about 250 ms of quick refusals, which leaves room for 75 slow ones.

## Options

| Option | Verdict |
|---|---|
| Make each queue give up sooner: the store refuses writes once its log has stood still for 60 ms, and so on | Not built. A stall is known after 150 ms, so this means refusing on every hiccup, and it needs a learned threshold in each queue for disks that are slow for good. It does nothing for a delayed link, where every inner refusal is late. |
| Let only the gateway refuse | Not built. Inner tiers would lose their own limits and retry budgets, and a dead ledger would cost a whole deadline where 2 ms will do. |
| Do not count a 504 as a refusal | That changes the measure and not the system. |
| Answer a late refusal as `unknown` | Quick to write, and it gives the caller nothing. |
| **Carry the last instant for a quick refusal; after it, wait for another chance** | Chosen. |

The instant is 50 ms after the request reached the gateway. Each hop translates it by the time that its callee's latest reply took to come back, so behind a slow
link it has passed on arrival. One place applies it: the door sees that a handler refused without sending anything on, and puts the call in the
[siding](bunched-calls.md). No tier knows of it. A call whose deadline passes there gets no reply, since its caller has timed out by then.

| | Before | After |
|---|--:|--:|
| Stalled sync | 1,966 ms | 35, 7 ms |
| Full disk | 1,966 ms | 76, 6 ms |
| Pricing delayed | 1,577 ms | 197, 81 ms |
| Ledgers delayed | 707 ms | 57, 79 ms |

"Before" is one run on 8 cores of the 32-core machine, "after" two on a slower 8-core virtual machine at 23,100/s. In the 197 ms run the whole machine stood still for 150 ms during the fault.

## The price

- Writes caught by a stalled disk, 145 ms of traffic, now all end as `unknown`. Most used to end as `refused`, at the same moment, whenever the store's reply won a race
  with the gateway's timer. That told the caller more. It is now as with a frozen ledger.
- A leader that has been deposed for good holds its late calls to no purpose: it cannot know that it will not lead again.

In exchange, a call that meets a short trouble is answered, where it used to go to the back of the appointment book.

## What went wrong on the way

Held calls keep their callers' permits, so first attempts stop coming, and it was first attempts that paid for leaving the siding. It now also lets calls go in the place
of first attempts that stay away. The first version measured those against a moving average, which fell while they stayed away; it now keeps the rate from before.
Recovery after a delayed pricing tier went from 1.4 s to 0.1 s (one run each).

We expected that to raise goodput during the delay too, and it did not: it stays at about a fifth. Latencies there come in steps of one round trip, which points at
TCP's congestion window on a link of 400 ms, counted as queueing. That was not confirmed.

What remained of slow refusals after this was the gateway's own wait for a CPU: its loop ran for 15 to 30% of the time, and waited for 65 to 90%, whenever other nodes were compiling.

## A siding that was big enough until the machines got faster

Each siding held 8,192 calls, and refused the rest. That was 1.1 s of one pricing node's share of a shard at 60,000 checkouts a second, and never filled in the matrix at
22,000 to 48,000. On faster machines, at 73,300, a delayed pricing tier overflowed one: 5,657 refusals took 0.2 to 1 s, and the p99 was 614 ms.

Letting the overflow time out would have kept the promise and helped nobody. A count for each flow and shard was also no bound on memory: bodies vary a hundredfold, and
shards are many. The sidings of a node now share an eighth of its heap, by size. What limits the calls that wait is then the limit of the tier above, which follows the rate.

## Four slow refusals of fifty

`grey-node` once had only 50 refusals, and so broke the promise with four: the throttled ledger displaced those retries in good time, and then got no CPU to say so for 150 ms. No deadline check can cover a pause
that follows it. The gateway could have sent them again, but then not only the device retries. They were a thousandth of the traffic, and displacing them made room for nothing, so inner nodes now let one retry pass for every hundred calls.
