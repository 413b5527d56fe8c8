# Two million devices on a few connections

**Problem.** A connection for each device does not fit one machine, but sharing connections can flatter the system (one device's timeout
warns the rest) or wrong it (one connection deep in TCP's backoff keeps thousands out).

**Choice.** A few event loops write HTTP/2 frames straight into one buffer a connection, once a millisecond, and Netty decodes the
answers. A device that meets a silent gateway always sends and times out; a quiet connection is replaced in the background. Netty's
channel for each stream was not built or measured as an alternative.

At 80,000 checkouts/s from 2 million devices, on a 32-core AMD EPYC virtual machine shared with a `compact` cluster, three runs: 19-20
CPU-us an attempt in the event loops, lag of 4-7 ms at p99, and at most 158 connections. The aim was a few CPU-us, and was missed. Rates
above 80,000/s were not tried against a cluster that could carry them.

## What failed

| Seen | Cause | Change |
|---|---|---|
| The final read gave up on `429 retry_budget`. | Gateways admit retries in proportion to first attempts, and the audit's window had filled with retries. | The window narrows at a refusal, and a waiting retry gives up its place. |
| Closing a key took 26 s after a 4 s stall. | The product: a refused close counted as a retry, on a path with no first attempts to fund it. | Fixed in the gateway. The harness still sends its closes unmarked, as curl would. |
| The generator stood still for up to 7.5 s at 80,000/s on 16 busy cores, with a heap of 17 GB. | Never isolated. Suspects were first touches of fresh heap, and history writes on the loops (up to 14 ms in a 10 s profile). | A young collection every second, and a writer thread. It did not recur on `compact`, on an idle machine. |
| 20,000 open files with 250 nodes on a full machine. | Slow gateways made connections look quiet or full, so more were opened, which slowed everything further: a metastable loop in the harness itself. | About 2,000 connections, plus ten replacements for each loop and gateway; idle ones are closed. |
| The gateway tier saw 1.27x as a partition healed. | Requests waited up to 250 ms for a replacement dial, and left together. | After 20 ms they go down the old connection, and are lost like a real device's. |
| Inner tiers saw 1.8x after the same partition. | The product: TCP resent requests that their callers had abandoned, and they looked like first attempts. | Fixed in the gateway, whose hold on surges now covers first attempts. |

## What an attempt costs

**Roofline.** One HMAC (0.4 us), writing 600 bytes and reading 200 (0.5), the kernel's copies (0.5), three cache misses and the history (0.5): about 2 CPU-us, by estimate. **It was missed by a factor of four.**

`bench/generator` has nothing behind the gateway. At 100,000 attempts a second on two loops, CPU-us an attempt for the whole process:

| | Before | After |
|---|---|---|
| Quiet machine, answers 201 | 8.5, 9.0 (a third run did not end in time) | 8.8, 7.5, 7.7 |
| Quiet machine, answers 429 | 7.1, 7.4 (likewise) | 7.5, 6.0, 6.1 |
| Own cores on a busy machine, answers 201 | 12.6, 13.8, 13.9 | 11.2, 11.6, 11.3 |
| Bytes allocated | 6,550 | 2,650 |

"After" words requests in place, signs tokens into them, feeds one JSON parser, and avoids some cache misses. The changes were not timed one by one. I had blamed allocation; it fell by 60%, and the time by about 15%.
The profile is flat: a quarter is the kernel's wake-ups, and the largest other samples fall on the first touch of each object after a sleep. So the cost depends more on the rate and the neighbours than on the code:
on the busy machine it was 11 at 100,000 a second and 8.9 at 250,000. The next step would be no objects at all for a call, in arrays indexed by stream.

| Also tried, on the quiet machine | CPU-us | Why not |
|---|---|---|
| Compact object headers | 8.2, 9.4, 7.6 | No gain. |
| C2's usual pruning of branches | 8.1, 7.2, 7.8 | No clear gain, and it compiles again at the first fault. |
| G1 with huge pages | 7.3, 7.2, 7.2 | With callers waiting, its median pause was 30 ms and its longest 300. |

**In an overload** millions of callers wait to retry, and the collector took 40% of the generator. Timers in arrays instead of a linked list, and attempts kept as bytes, took a waiting workload from 17.0 to 15.3 CPU-us
(one pair of 35 s on a busy machine; two pairs of 4 s showed nothing). No setting of ZGC's tenuring, compaction or threads, nor Shenandoah, gave under 14.

**Cores of its own.** At 8 CPU-us against the cluster's 65, a quarter of the cores offers more than the rest can serve: the generator first lagged at 457,000 a second on 8 cores, but for one cold trial at 256,000. At three times capacity a quarter
voided a run, so such scenarios get three eighths, and measure their capacity on the same split.

Three eighths are not always enough. On 7 + 5 cores of a virtual machine that was short of CPU, `flash-crowd` kept up at 328,000 attempts a second. `overload` on a capacity of 120,600 offered only 274,000 of its 362,000,
and had not ended after 330 s. Its three loops are the likely limit. A fast cluster's overload needs hosts that only send load.

## Callers who wait

`all-waiting-10s` and `half-waiting-10s` were void in five runs of six, with a lag of 0.3 to 5.9 s at p99. I suspected the scan of connections and the table of streams. The profile of the loops was flat, and `top` showed the cause: ZGC's threads had over half
of the generator's two cores. The collection every second, which had cured an earlier stall, marked and copied 600,000 waiting callers of a dozen objects each, and soon ran without a break.

Each row is one run at 63,000 a second, on 8 cores of an AMD EPYC, mostly virtual machines that differ in speed.

| `half-waiting-10s` | Lag at p99, and at worst (ms) |
|---|---|
| As it was | 420, 685 |
| Fewer objects for a waiting call, and a touched heap of 8 GiB that is collected when full: ZGC, one thread | 7.6, 53 |
| The same with generational Shenandoah and huge pages | 6.4, 23 |
| **As shipped:** ZGC, with a soft limit that follows the rate | 3.7, 24 |

`all-waiting-10s` had 4.2 and 2.4 ms at p99 in two runs. The fewer objects and the rarer collections were not timed apart. Shenandoah marked twice as fast, but some JDKs lack it, and it did worse in the overload below.
The price is memory: touching 6 GiB takes up to 20 s on a fresh virtual machine.

**A lasting overload is still void on 8 cores.** `overload` was cut to 130 s, at 210,000 requests and 230,000 attempts a second, with three cores for the generator. Some 4 million callers then wait to retry.

| Each on top of the last | Result |
|---|---|
| Rare collections | The heap filled after 30 s, and the generator stood still. |
| Long waiters kept as bytes beside their `Intention`: one object for seven | The same after 30 s. Two loops were full, at 8 us an attempt. |
| A third loop | Kept up for 85 s with lapses, and then stood still. |
| **Their benches span 32 ms, not 4,** since appending to thousands of benches missed the cache: 12% of the profile | Ran to the end, with a lag of 873 ms at p99. The gateway had changed too. |
| Not kept: Shenandoah | Fell behind after 15 s. |
| Not kept: the collector's threads at nice 12 | Stood still after 35 s, waiting for memory. |

The loops take 2.1 to 2.3 of the three cores, and a collection takes a whole one while it lasts. It needs a fourth core, or a third off an attempt. Ten minutes were not tried: 130 s filled 10 GB of disk.
