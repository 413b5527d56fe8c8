# The drills at full size, again

## The questions

[The last runs](at-scale-0.5.2.md) left four drills failing, and no rate at which they pass.

| Question | Why 32 cores cannot say | Machines of 8 cores, and senders |
|---|---|---|
| After a site's loss, is it only limited stock that misses the p99 of 250 ms? | Its hosts share a kernel, and its delays are simulated. | 6 and 1, of 4 cores |
| Does `peak` pass on 1,000 nodes, and what do they cost idle? If not, are the machines the limit, and what rate passes? | They carry 2,800 a second on that topology. | 24 and 6, as before |
| How many TLS devices come through a stall and a zone's loss? | Their sockets need more memory than the machine has, and loopback never fills. | 15 and 12 were planned. They ran on the sale's 32. |
| Does the sale with deadlines of 2 s pass with the fixes below? If not, at what rate? | They carry 290,000 a second. | 24 and 8, as before |

One more machine gathers and checks the histories.

## The answers

**No drill passes at full size.** The sale now keeps all five promises, and misses only its 99%. TLS devices pass at a twentieth of their size. For the sale and for 1,000 nodes we found no rate that passes.
Every history was checked to the end, and no write was lost, doubled or wrongly answered.

Each ran once, on virtual AMD EPYC machines that are joined by tunnels. "Fixed" is f0f05ff1 with the three fixes below, and nothing else that touches a request.
*Steal* is the cores that the median machine and the worst lost to other tenants, before the fault or, for the sales, during the backlog. *Ping* is the round trip of a bare ICMP packet between two of the run's machines at that time.

| Run | Build | Machines; senders | Steal | Ping p50; p99, ms | Writes checked | p50; p99 before the fault, ms | Back after, s | Finished | Worst tier | Refusal p99, ms | Late starts | Verdict |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `midnight-sale.yaml` | Fixed | 24; 8 | 0.0; 1.4 | 11; 35 | 46,995,530 | 49; 157 | 0.1 | **98.7%** | 1.184 | 47 | 0 | Fail, by that share alone |
| At 450,000 a second | Fixed | 24; 8 | 0.1; 3.9 | 12; 49 | 34,926,420 | 45; 155 | 0.1 | **83.7%** | 1.124 | 37 | 0 | The same |
| At 300,000 | Fixed | 24; 8 | 0.0; 4.5 | 9; 49 | 23,496,331 | 34; 179 | 0.1 | **98.999%** | 1.175 | 46 | **14** | Fail |
| `peak` on `thousand` | f0f05ff1 | 24; 6 | 0.0; 3.3 | 4.8; 31 | 9,113,055 | 43; **141** | 0.1 | 94.0% | 1.163 | 60 | 0 | Fail, by its p99 alone |
| At 30,000 | Fixed | 24; 6 | 0.0; 2.7 | 2.4; 15 | 3,433,294 | 25; **67** | 0.2 | 95.0% | 1.164 | 42 | 0 | The same |
| At 10,000 | Fixed | 24; 6 | 0.0; 4.1 | 2.2; 22 | 1,107,312 | 17; **57** | 0.0 | 3.5% | 1.037 | 34 | 0 | The same. See [the stale rate](#the-stale-rate) for its 3.5%. |
| `peak-connected` with 100,000 devices, at 4,000 | Fixed | 24; 8 | 0.0; 2.4 | 2.2; 10 | 909,610 | 14; 37 | 0.1; 0.1 | 99.2%; 100% | 1.167 | 18; 55 | 0 | **Pass** |
| With 500,000, at 20,000 | Fixed | 24; 8 | 0.0; 0.9 | 1.9; 6 | 4,530,640 | 18; 30 | 0.1; 0.4 | 100%; 99.9% | 1.168 | 17; **502** | **2** | Fail, in the 2 s after the loss |
| With a million, at 40,000 | Fixed | 21; 11 | 0.1; 3.0 | 2.5; 23 | 8,869,634 | 22; **68** | 0.1; **1.9** | 95.3%; 98.0% | 1.172 | 61; **630** | **125** | Fail |
| `lost-site.yaml`, its two kinds as two streams | f0f05ff1 | 6; 1 | 0.0; 1.0 | | 867,726 | 81; 241 | 3.7 | 99.9% | 1.110 | **114** | 0 | Fail, also by its p99 after the loss: **412** |

Where a cell has two figures for faults, they are of the stall and of the zone's loss.

The large runs went one at a time. The three sites' final read overlapped the first of them, and ran without the long delay for its last minutes, since it had not ended after nine.
A first start of the 500,000 devices was stopped before any load: we had launched it during the final read of `peak` at 30,000.

The runs took 306 core-hours.

## The fixes

| Fix | Found by | Its gain alone |
|---|---|---|
| A replica's `Backlog` grows with its heap, to 65,536 requests at 1 GiB | The last sales | **None was seen.** Samples every 2 s never had more than 8,272, so the old bound would probably not have been reached. `BacklogTest` shows only the bound. |
| A replica whose links all lag by 50 ms counts as starved (`SlowLinks`) | The leader that stayed in the last sales | Two idle clusters on the same three machines, with 150 ms added to what the leader's machine sends: the old build's leader stayed for all 38 s. The new one's left after 1.1 s, and was back 40 s after the delay's end. Delaying a follower moved nothing. |
| A graver case takes the mildest one's place among the unfit gateways (`Jury`) | Reading the code for the silence after a zone's loss | In `JuryTest`, with two slow gateways of nine, two of a lost zone's three were never left. Now all are, within a second. |

So the sale's rise from 95% to 98.7% may be owed to quieter machines alone.

A leader cannot tell its own slow network from two slow followers, but each replica can take the least lag of its own links: a follower has a good one to the other follower. The pings that links already send give that.
Lag is counted from a link's quickest round trip, so distance is none. It counts as 24 ms however large it is, because leading may be what fills the links, and such mild starvation moves a leader only once in 10 s.

## The sale

All five promises held at 600,000 a second. **A lower rate is no cure:** the stall's checkouts need a spare of 14% at any rate, and what takes it away is a starved machine.

We read every lost checkout of one sender.

| Lost at 600,000 a second | Share |
|---|--:|
| Turned away at their slot, with no later one within their patience | 64% |
| Refused `unread` during the stall, and never given room to return | 35% |

Three quarters of them were at four gateways of 48, on two machines that lost about a core each. The fleet as a whole sent its tiers 1.155x, so others had spare that these could not use.

- **Each gateway pays for its own worst moment of the last second.** In `OverdueTest`, a hiccup of 50 ms in every second loses 11.2% of a stall's checkouts. Pooling the charges needs a new report, and a new argument for the bound, since reports come a tick late. We did not build it.
- **A stall makes a gateway strict.** It refuses nearly all that it reads, so `Lateness` takes it to be full, and dismisses what has waited 25 ms (`CatchUpTest`). Not counting `stalled` refusals is the thing to try, but it may slow the refusals of a full machine, which we could not measure.
  A device with its own connection is spared, so this is a cost of proxies, and of the drill's shared connections.

At 450,000 a second one machine lost 3.9 cores, and devices left its gateways as they should. Hardly a retry was turned away, but the books were full 1 s before the stall ended: 2 s into it, slots were 9 to 20 s ahead, for the usual 12.
Our first guess was the same charge, learned as lasting. [The stale rate](#the-stale-rate) fits too, since four short ceilings fell into the climb and its end. No metric shows either.

At 300,000 the late starts that we read were all through one machine's two gateways, whose 504 came 100 to 200 ms after the deadline. That fits time in the tunnel, which the checker does not allow for.

## 1,000 nodes

**At 80,000 a second these machines cannot give a p99 of 50 ms.** A checkout makes five round trips in turn, and one bare ping had a p99 of 31 ms. The median checkout took 43 ms, of which five median pings are 24. Even the best machine's gateways had a p99 of 102 ms.
But the pings are slow partly because the tunnels share cores with our nodes, and 5 to 6 of 8 were busy: at 30,000 a second they were twice as quick. So the nodes' cost, 1,057 CPU-µs a checkout, is part of the cause.

Idle, with agents and control members, they used **16.2, 14.5 and 15.8 cores** in three windows of 15 s, from a minute after `up`. The goal is 2.
**Wrong guess:** [the arithmetic from small clusters](idle-nodes.md) gave 3 to 4. Those ran with C1 alone, on one machine. We did not split the figure by thread, or wait for it to settle.

## The stale rate

At 10,000 a second on 1,000 nodes, **only 3.5% of the stall's checkouts finished.** The gateways booked about 20 retries a second, where 1,600 would have fitted. `peak` has no threshold on that share.

Between 13 and 30 gateways were `slow` through the warm-up, and one gateway logged twelve short ceilings in 70 s. Dated requests pass a ceiling, so nobody noticed. But `Baseline` learns nothing under one, nor from the second before it, and slots follow the least of its last five values.
That fits: 80 s after the load began, one gateway still put the usual rate at 7,936. We did not see its least value, nor why the ceilings began.

In `GrowthTest`, dated traffic grows fivefold and then has a gap of 200 ms in every two seconds. A stall 20 s later finishes 24.7% of its checkouts, and over 99% without the gaps.
The thing to try is to let requests that their dates prove new teach the baseline under a ceiling too. We found this too late to run admission's simulations on it.

## TLS devices

**The silence did not return.** With a million devices, under 0.3% of the attempts had no answer from 20 to 40 s after the loss, for an eighth in the last run. About 15 of the 126 gateways were `slow` before it, so the old `Jury` would have left some dead ones fit.
That does not prove the cause, since the last run also had full tunnels and full gateways. The hubs of `BroadcastTest` concern fleets of under 25.

**100,000 devices pass, and 500,000 fail by the crash itself.** With those, each machine that loses its gateways has 40,000 sockets to close. It retransmitted 19,000 segments a second meanwhile, and the fleet's ping reached 557 ms.
Calls to the dead gateways waited up to 0.9 s to learn of it, and the tiers on those machines stalled. So 96.4% of the next 10 s were good at their first attempt, for a goal of 99%, and their p99 was 261 ms for 250. Yet only 12 of 1.2 million checkouts were lost.

With a million, the network was no longer full 20 s after the loss. But the ceiling stayed on for 91 s, its longest, although these callers date their calls. From 10 to 30 s after the loss the median checkout took 250 ms, and 4% of the attempts got 429. We did not find what kept it on.

## Three sites

| Checkouts | p50; p99 before the loss, ms | After it |
|---|--:|--:|
| Plain | 75; 183 | 188; **296** |
| Of limited stock | 133; 274 | 330; **471** |

**Wrong guess:** that only limited stock misses the 250 ms. Its second commit does add two long round trips, but plain checkouts miss it too.
The sender was in one of the two remaining sites, so a checkout can cross the 70 ms three times: to its gateway, to its leader, and to a follower. That is 210 ms before any work.
The slow refusals were all at the far site's gateways, where the sender's own trip takes 70 of the 100 ms. Devices would have to prefer a near gateway.
