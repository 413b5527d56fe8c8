# Goodput past the limit

## The problem

At 1.3 and at 3 times capacity, goodput should be 90% of capacity, also in a cluster's first minute. Offered 363,000 a second soon after its start, `compact` had served 138,000.

## Method

`bench/overload RATE` repeats the measurement. Unless a line says otherwise, figures are single runs of `compact` on 8 cores of a busy virtual machine (AMD EPYC), five of them for the nodes. Like runs differed by up to 15%.
Good answers are in thousands a second. The store got faster meanwhile, so only figures of one row or table compare. Histories were checked only where that is said.

## Where the CPU went

On 478dc85e, which carried about 95 when warm:

| Cause | Evidence |
|---|---|
| **Every request was read before it was refused.** | Offered 240, it served 77. The gateways checked 160,000 tokens a second only to refuse them with no slot, at 4.5 µs each. A served checkout cost them 12. |
| **The queue fed on itself.** | Its target of 200 ms was 27,000 to 43,000 calls in flight. Each collection copied them, and the collectors took half a core in place of 6%. The pauses made requests late, and those were refused by the thousand. |
| **Late callers were told to come back,** though there was no room. | They asked for room up to 49,000 times a second. |
| **I/O threads came in one idle moment of a full machine.** | On 32 cores they took a gateway from 15 µs to 30. Their own cost then kept the load over the mark at which they leave. |
| **Compiling.** | C2 takes 7 to 9 s in each store and 3 in a gateway, spread over a thousand methods. |

We had suspected deoptimisation at the onset. In 40 s a node threw away 4 to 11 of C2's methods.

## What each change gained

| Change | Before | After |
|---|---|---|
| **Read little more than there is room for** (`Excess`), **and refuse the rest by a glance** (`Http2Dismissals`). Warm, offered 240 | 76 to 80 good | 99 to 106 |
| The same: a refusal's CPU | 4.5 µs | 1.1 in `bench/gateway/run 'refuse unread'`, and about 1.6 on a full machine of 32 cores |
| **Fewer calls in flight while some are refused** (`Swamping`). Seconds 4 to 16 of a new cluster, offered 240. Timed as a fixed target of 60 ms, which is what the rule comes to at that rate | 80 to 101 good; collectors 0.5 cores | 104 to 120; 0.13 |
| **Read next to nothing while no shard has room.** Offered 308, seconds 6 to 30, two alternating runs each | 104, 121 good; 46 to 65 read in vain; gateways 1.45 cores | 116, 128; 14 to 15; 1.27 |
| Late callers are told to return only as fast as the retry budget can take them | Not timed apart | |
| I/O threads leave a full machine if one loop would do, and wait 3 s before they come to one that was full | Not timed apart | Gateways stayed under one core each in the runs on 32 cores below |
| The generator keeps its tokens' signatures | Signing was 6% of its profile | Not timed apart |

The floor of a refusal is the kernel's two copies and a walk over the header block, which we put at 0.6 µs. What is left is flat.

**Only what would be refused in vain is refused unread.** While the book has slots, or any shard has room, all is read. Tickets and unmarked attempts always are.
Throttling each flow had [been turned down](full-gateway.md) because one full shard would drag the others down, so the shard with most room decides.

**The bound on the queue is in calls, and not in time.** [A short target](deep-queue.md) chases delays that are not ours. This one rises as throughput falls, so it never holds under 3,000 payments, and does nothing below 15,000 a second.

| Fixed target, new cluster, offered 240 | 2.5 ms | 25 ms | 60 ms | 200 ms |
|---|--:|--:|--:|--:|
| Good | 50 to 55 | 84 to 93 | 104 to 120 | 80 to 101 |

## What it costs

- A request that is refused by a glance is not validated, so a garbled one can get 503 in place of 400.
- Callers who do not mark their attempts are always read, and so get more than their share in an overload. `Excess` sheds less as they grow, and marked ones keep 70% of theirs in `ExcessTest`.
- A hiccup during an overload finds a shorter queue. Before any call is refused, the queue is as deep as it was.

With the histories checked, `ledger-stall` at 77,000 a second passed, and so did 25 s at 285,000 between spells at 66,500: 122,000 were good, and the gateways' ratio afterwards was 1.198.

## On 32 cores

New clusters, before the rule for hiccups. 100% is 380. The load began at once, which a cold generator cannot keep up. Steal is the seconds that the host withheld.

| Offered | Gateways | Good, by 6 s | Steal |
|--:|---|---|--:|
| 494 | 6 | 186, 249, 303, 314, 336, 339, 374 | 16 |
| 494 | 9, with 384 MiB young | 240, 309, 340, 356, 368 | 13 |
| 1,140 | 6, with 384 MiB young, and a swamped target of 60 ms | 171, 225, 267, 295, 290, 310 | 3 |
| 1,140 | 9 | 99, 138, 167 | 30 |
| 1,140 | 9, with 384 MiB young, and the same target | 101, 145, 178, 153, 158, 190 | 38 |
| 1,140 | 6 | 25, and no more figures | 105 |

With all the changes, 8 gateways with 384 MiB young, and a climb of 6 s:

| Offered | Swamped target | Good, by 10 s | Read a second, at the end | Steal |
|--:|--:|---|--:|--:|
| 494 | 20 ms | 181, 321, 361 | 487 | 47 |
| 1,140 | 20 ms | 169, 218, 204, 241, 275 | 491 | 5 |
| 1,140 | 50 ms | 165, 230, 223, 275, 252 | 527 | 62 |

A search on a like machine held 353. **So the goal is missed on 32 cores.** At 1.4 times that, goodput passes 90% only after the first 10 s. At 3.2 times, it is 63% over the first 50 s and 78% at their end.

## What failed

| Option | Result |
|---|---|
| `standbys: always`, so that the nodes have rehearsed | 93 and 127 good in the first two periods of 4 s, against 105 and 126 without. The stores compiled as much as before, perhaps because a rehearsal is too short to seal a segment. |
| Sealing in the start-up cache's training | Not built. By a profile of the first seconds it would save under 1% of the first minute. |
| Judging the room only every 50 ms | A third of what was read was still refused, since room comes and goes with the store's hiccups. |

## What stands in the way

- **A drill at three times capacity gives the nodes 20 of 32 cores,** where a search gives them 24. That alone is 83%. `capacity --mix overload` searches on the same 20.
- **With three shards, two fifths of what is read is still refused,** against a tenth with one. We take the cause to be that `Excess` follows the shard with most room, and some shard nearly always has a little. Guessing the shard from the token at a glance is the next thing to try.
- **Six gateways' loops are full** at 310 served and 830 refused, and at about 375 served and 120 refused.
- **A new cluster of 21 nodes compiles for half a minute.** A store's checkout costs 48 µs at first and 27 later, beside three cores of compilers. JDK 25 cannot keep compiled code.
- **The generator ends near 1.25 million a second.** It took 10 to 10.8 of its 12 cores for 1.14 million. Its profile is flat: a fifth is cache misses in the client's own logic, which it runs for each device.
