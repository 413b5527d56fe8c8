# The drills at full size, after the redesigns

## The questions

Since [the last such runs](at-scale-0.5.0.md) the store costs half, requests are dated, the baseline rises and the fleet judges its gateways. None of that has run on many machines.

| Question | Why 32 cores cannot say | Machines of 8 cores, and senders |
|---|---|---|
| Does the sale hold at 600,000 checkouts a second, with its stall, for shoppers with deadlines of 2 s and of 30 s? | They carry 290,000. | 18 and 8. The backlog needs 700,000, and a sender's full tunnel counts as late starts. |
| Does `peak` pass on 1,000 nodes, and what do they cost idle? | They carry 2,800 a second on that topology. | 24 and 6, as before. |
| Do 2 million TLS devices at 80,000 a second come through a stall and a zone's loss? | Their sockets alone need more memory than the machine has. | 30 and 24. Fifteen and fifteen had full tunnels, and standbys double the sockets. |
| Is goodput back in 8 s when one of three distant sites is destroyed? | Its hosts share a kernel, and a killed process resets its connections. | 6 and 1. |

After each failed sale: does it pass with the fixes below, on 24 and 8 machines that are the quietest of 42?

## The answers

**The sale passes for shoppers with the client's default deadline,** the first drill at full size to do so. The others fail. Every history was checked to the end, and no write was lost, doubled or wrongly answered.

Each ran once, one at a time, on virtual AMD EPYC machines that are joined by tunnels. *Steal* is the cores that a machine lost to other tenants: the median machine's, and the worst's.

| Run | Build | Machines; senders | Steal | Writes checked | p50; p99 before the fault, ms | Back after, s | Finished | Worst tier | Refusal p99, ms | Late starts | Verdict |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `midnight-sale.yaml` | b8cabaf6 | 18; 8 | 0.9; 4.2 | 43,925,460 | 62; 509 | 0.2 | **55.4%** | 1.127 | **111** | **3,678** | Fail. Also 97.0% good before the stall, and slow closes. |
| `midnight-sale-waiting.yaml` | b8cabaf6 | 18; 8 | 0.7; 3.8 | 46,943,731 | 52; 1,536 | 0.1 | 99.998% | 1.106 | 76 | 0 | **Pass** |
| `midnight-sale.yaml` | First four fixes | 24; 8, chosen | 0.5; 3.9 | 46,858,267 | 35; 112 | 0.1 | **95.0%** | 1.163 | 29 | **1** | Fail |
| `peak` on `thousand` | The same | 24; 6, chosen | 0.6; 3.2 | 9,146,590 | 32; **119** | 0.1 | 95.8% | 1.157 | 37 | 0 | Fail, by its p99 alone |
| `peak-connected` | c8a936b7 and the last fix | 30; 24 | 0.7; 4.6 | 12,194,267 | 262; **1,792** | **8.5** | 0.9% | 1.040 | **602** | **3,150,135** | Fail. The network was full before the stall. |
| `lost-site.yaml` | The same | 6; 1 | 0.5; 2.1 | 881,989 | 50; 198 | 3.3 | 99.9% | 1.105 | 46 | 0 | Fail, by its p99 after the loss alone: **379** for 250 |

"Chosen" machines had the least steal of 42 in a probe of 15 s. That helps for minutes only: one that lost 0.3 cores in the probe lost 3.9 in the sale. So the two sales with deadlines of 2 s differ in their machines as well as their code, and do not show what the fixes gain.
No lower rates were tried, so we have no rate at which the failed drills pass.

## The fixes

| Fix | Found by | Its gain alone |
|---|---|---|
| The store serves a retry beyond its share, if it is too late to refuse it | The hot shard's leader held 7,000 calls a second, and 3,000 expired there. | In `AdmissionFilterTest`, with a third of the calls retries, all are answered. |
| `OverdueCalls` waits three usual latencies, up to 150 ms, before it counts an unanswered call | The waiting shoppers' queue fell by 6% of the traffic a second, and not by 18%. | In `OverdueTest`, when the last tier slows from 50 to 120 ms, the spare is over 16.7%, for 9.0%. |
| It takes its two bounds at their own peaks | The test of the last fix, which failed before it too | With answers 50 to 300 ms away, a link that holds calls gave 1.21 to 1.27x, and now keeps the bound. This may have been the 1.204 of 0.5.0. |
| Devices on shared sockets hear the fleet's verdict | Three gateways were unfit throughout the first sale, and nobody left them. | In a small drill, a frozen gateway had no call after 3 s. |
| A caller who is turned away at its slot, and cannot wait for the book's end, gets a second chance | 5% of booked retries were turned away even in calm seconds, and the oldest were lost. | See below. |
| The final read passes over dead gateways | [An earlier run](real-faults.md#two-changes-that-came-too-late-for-the-release) | `lost-site.yaml` was read back in three minutes, with the site still away. |

Second chances, in simulation at 30,000 a second, with a hiccup every 2 s:

| Hiccup, ms | 35 | 42 | 50 | 60 | 80 |
|---|--:|--:|--:|--:|--:|
| Lost of the stall's 120,000, without | 112 | 515 | 2,626 | 5,307 | 16,298 |
| With | 47 | 222 | 1,215 | 3,345 | 13,858 |

For standbys, four real connections on each loop hear of each gateway. A device gets its standby only when there is news, so nothing changes in calm, and the client's own code then moves it.
We did not give each device one from the start, since none could then rest in eight bytes.

## What is left

### The sale with deadlines of 2 s

The stall's 2.4 million checkouts must be served within 30 s, which takes a spare of over 14% without a break. Calm seconds gave 15%. So one bad spell fails the run, and the second sale had two.

- **The merchant's shard is near its limit.** It takes 63,000 commands a second, and its apply thread runs or waits for 70% of the time. In the first sale its leader lost 2 cores, and reached `Backlog`'s 16,384 requests. That is 260 ms at this rate, under the ledger's target of 400,
  so the ledgers' limits never cut the crowd, while the gateways cut the shard's own shoppers to a sixth. Their retries then took most of the fleet's slots. In the second sale it was full again for some seconds. A bound that follows the heap is the thing to try.
- **A leader stayed on a machine that lost 4.5 cores,** though both followers were well. Its loop waited 40% of the time, and its entries fell from 240 a second to 27. We suspect that the machine's tunnel starved, which `Fitness` cannot see. The one late start was a call that this leader held until its deadline.
- Each gateway pays for its own worst moment of the last second, and these are added up. The tiers never saw more than 1.16x. Pooling them needs a new report.

**Wrong guess:** that the store's `retry_budget` refusals cut the gateways' limits. Only reported queueing does.

### A third sale with deadlines of 2 s, unchecked

It had every fix above, on the release's nearly final code, and 24 and 8 chosen machines (median steal 0.5 cores, worst 3.6). **It has no verdict:** we gave the machines up after copying their histories had failed, by a mistake in our script.
The senders' own counts show that it would have failed. From 24 s to 34 s every request was good at its first attempt, but only about 94% of the stall's checkouts finished.

So second chances showed no gain here. Booked retries were served at 77,000 to 92,000 a second, and at 57,000 in one spell in which the merchant's shard refused calls. The book was also full before the stall ended, which lost 0.8%.

### 1,000 nodes

All five promises held, for the first time. The median is 32 ms at a round trip of 4. The machine that lost 3.2 cores had a round trip of 14 ms and pauses of 67, and a tenth of its gateways' answers took over 100 ms; so did an eighth of one shard's.
Idle, they used **14.6, 13.5 and 13.1 cores** in three windows of 15 s, from a minute after `up`. The goal is 2. That was before this release's later work on idle nodes.

### 2 million connections

The devices held 4.0 million sockets, so `connected` now has 270 gateways for 180. **The gateways' machines were the limit, in packets.** Two thirds of them had round trips of over half a second before the stall, and up to 13 s, with 1 to 3 cores idle. The senders' were 2 to 36 ms.

| Time, s | Checkouts offered a second | TCP segments a second on one machine, in; out | Its round trip, ms |
|--:|--:|--:|--:|
| -128 | None; prices are being set | 40,000; 45,000 | 4 |
| -97 | 24,000 | 90,000; 102,000 | 16 |
| -53 | 62,000 | 109,000; 131,000 | 245 |
| -29 | 80,000 | 114,000; 138,000 | 1,891 |

The counts include the tunnel's own. Until the stall, devices were still dialing. A machine has only 2,700 checkouts a second, and nine gateways took 3 cores for them.
After the loss, machines without gateways had 12,000 to 26,000 segments, and the others 80,000. We did not split the rest between reports, handshakes and calls. By [the formula](idle-nodes.md#idle-gateways), reports alone are about 2,800 messages a second from each machine.
There are so many gateways only because a process here may open 20,000 files. Forty would do elsewhere, and that is the run to make.

There was no collapse: goodput was half before the loss, and rose to 80% after it. But an eighth of the attempts then met silence to the end, for a cause that we did not find.
Healthy gateways had reached their 17,500 connections before the stall, and dropped the idlest, which are standbys. The verdict `slow` also changed many times a second, and each gateway logs each change.

### Three sites

The site was cut off for good, and not destroyed, so that its nodes' records could be checked. Goodput was back in 3.3 s, and 99.9% of first attempts were good after 6.8 s. With 0.5.0 it never came back.
The median afterwards is two long round trips, 155 ms. A tenth of these checkouts are of limited stock, which commits on two shards in turn and so takes up to four. That is 280 ms before any work, so the scenario's p99 of 250 cannot be met with its mix. We did not measure them apart, and have left the limit as it is.
