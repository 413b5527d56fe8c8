# What the gateway, pricing and the ledger cost

## The problem

At capacity on 32 cores a checkout cost the gateway 23 CPU-µs, pricing 9 and the ledger 8, against 16 for all three. It was no regression: [5835c905 took 20 to 23, 6 and 5](final-runs-0.5.0.md) on the same topology.
Its 8.4, 2.9 and 2.8 were of two gateways, one pricing node and one ledger at 175,000 a second, where a node has three to six times the load.

## Method

One node of each tier and three replicas on four cores of a busy 32-core Xeon virtual machine, with the load on the same cores: Poisson checkouts of two lines over HTTP/2, a new token each, 200,000 shoppers and 100,000 products, drawn evenly.
Figures are CPU-µs a checkout of a tier's loop, from `/proc`, over 3 to 8 s. **Runs in turn differ by 7% with no change.** The guest saw next to no steal, but its other 28 cores were busy.

## A turn is dear

| Checkouts a second, turns 1 ms apart | Gateway | Pricing | Ledger |
|--:|--:|--:|--:|
| 10,000 | 23.1 | 13.5 | 13.1 |
| 20,000 | 16.5 | 8.0 | 7.4 |
| 28,000 | 13.5 | 6.1 | 5.6 |

That fits 0.11 to 0.15 ms for a turn, and 8.3, 2.0 and 1.5 µs for a call. The kernel has only a tenth to a sixth of it. We take the rest for caches that have gone cold, but the machine has no counters to show it.
A gateway of `compact` had 28,000 checkouts a second, in turns at most 0.5 ms apart.

So a node now lets input gather when it has a crowd's calls in flight (`Gathering`). The rate would be a worse sign of a crowd: one caller who never rests makes a thousand calls a second, and is slowed by all that it waits.

| Load, arriving every 0.3 ms | Three tiers before; after | p50 in ms before; after |
|---|--:|--:|
| 13,000 a second | 57; 49 | 3.0; 4.0 |
| 28,000 a second | 34; 30 | 7.8; 9.5 |
| 16 callers who wait | 9,500; 9,900 a second | 1.6; 1.3 |
| 64 callers who wait | 23,700; **18,900** a second | 2.3; 3.2 |

Those are single runs, with a ramp from 8 to 48 calls. The last row is why it now runs from 32 to 128. "Before" already paused a little, since the four cores were two thirds busy.
Turns 2 ms apart, in place of 1 ms, took 25.5 to 21.6 µs at 30,000 a second and added 6 ms at the median, so that is kept for a full machine.

## Collections feed on latency

A young collection copies the calls in flight, at about 2.5 µs each. On 32 cores pricing, ledgers and the store's leaders stood still for 6 to 20% of the time, and more latency meant more to copy.

- The young generation is three eighths of a heap of 1 GiB or more, up to 768 MiB. With 768 in place of 128, p99 at 160,000 a second on 32 cores fell from 92-285 ms to 28-46, in one run each.
  **That overstates it:** the first run on such a machine also pays for the first touch of its memory, and the small generation ran first. A node that is busy holds that much more memory.
- A checkout in flight keeps about 20 objects in pricing where it kept 35, and 23 in the ledger for 28. That was not timed alone.
- The gateway's stays at 128 MiB, [for the first collection of a stall](waiting-and-the-collector.md).

## I/O threads on a full machine

On 32 cores at 250,000 a second, a gateway cost 22 µs on one loop and 31 to 35 once its three helpers had started. Those ran above the inner tiers, whose leaders then lacked a core for a third of the time, so goodput fell as load rose.
Now a full loop brings them in only while the machine is under 70% busy. A crowd that is being shed still does at any load, and helpers that fill the machine themselves stay. Their turns are 1 ms apart, not 0.5.
**We did not time either change:** four cores cannot show it. On a full machine a gateway's one loop is now its limit, at about 50,000 checkouts a second.

## The JVM's flags

Three lanes of gateway, pricing and ledger side by side, with different flags, at 11,000 to 13,000 checkouts a second each. Each cell is the change against the plain lane, in two windows.

| Flags | Gateway | Pricing | Ledger | Kept |
|---|--:|--:|--:|---|
| The usual trap limits | -11%, -25% | -5%, -15% | -8%, -15% | No; see below |
| The usual inlining (other work shared the cores) | -7%, -14% | +2%, +10% | -9%, -3% | No: C2 takes twice the CPU, and so would a restart |
| 15 levels of inlining and `InlineSmallCode=2000` (likewise) | -2%, -12% | +5%, +10% | -2%, +2% | No |
| The cache's profiles not replayed | -4%, -3% | -6%, -4% | -12%, -9% | No: [a restart needs them](compiling.md) |
| `UseAVX=2` | -3%, -3% | +7%, +7% | +2%, +5% | No |

`PerMethodTrapLimit=0` keeps [the first fault](first-fault.md) from throwing code away, and also switches off intrinsics, such as those that make a lambda and look for non-ASCII bytes. We found no flag that parts the two.
With the usual limits, the first freeze of the ledger discarded about 25 compiled methods in the gateway and 20 in pricing, though the start-up cache's training has a stall. Recovery still took 0.1 s, on four cores and on 32.
But on 32 they saved only 4 to 6% of all CPU, p99 was 307 ms just after the first stall, and after the leaders' crash it rose again ten seconds later. That is one run each, the plain freeze beside it was void, and a machine without cores to spare was not tried.
So the limits stay. A topology can lift them with `jvm_flags: ["-XX:PerMethodTrapLimit=100", "-XX:PerBytecodeTrapLimit=4"]`.

## The code

The profiles are flat. Shares of the gateway's process at 28,000 a second, before these changes:

| Step | Share | Step | Share |
|---|--:|---|--:|
| Sockets, polls, Netty | 15% | Admission and the call to pricing | 12% |
| Frames and headers | 11% | The reply's way through route and gate | 9% |
| Token | 9% | Wording and writing the answer | 11% |
| JSON, limits, protobuf, fingerprint | 17% | Other headers and hashes | 10% |
| Compiler and collector | 3% | Other | 3% |

| Change | Gain |
|---|---|
| Names of headers and members compared by words, not by `Arrays.equals` | 8.24, 8.00, 8.07 to 7.44, 7.96, 7.62 µs in `bench/gateway/run`, side by side |
| A receipt worded where it lies | Its parsing had 2.5% of the gateway's profile; not timed |
| Two readings of the clock fewer in the gateway, one in the other tiers | They had 1.3%, 1.1% and 1.7%; not timed |
| Two capturing lambdas as records | They had 1.6% of the gateway and 2.4% of pricing; not timed |
| Not kept [until later](hyper-threads.md): a turn's requests go through the gateway stage by stage | 8% of the gateway, twice. A refusal would no longer be known while its read is decoded, which dismissing a backlog needs |
| Not built: JSON straight into protobuf's bytes | About 4%, for a second copy of every limit |

`GatewayBytesTest` and `TiersBytesTest` fail if a checkout allocates or sends a tenth more than it does now. They count the bodies of calls, and not the heads of the links' frames.

## Floors

Estimates, from microbenchmarks on an EPYC core, on which the gateway's benchmark takes 4.4 µs. It takes 7.6 on this busy Xeon.

| CPU-µs | Gateway | Pricing | Ledger |
|---|--:|--:|--:|
| Four frames through TCP, in batches of 128 | 0.3 | 0.3 | 0.3 |
| Admission and the gate | 0.5 | 0.4 | 0.4 |
| Its own work: headers, token, JSON, fingerprint; two prices; two digests | 1.9 | 0.3 | 0.3 |
| **Floor** | **2.7** | **1.0** | **1.0** |
| Measured here at 30,000 a second with turns of 2 ms, before the changes to the code | 11.7 | 5.0 | 4.9 |

**The aim of 16 was missed.** On 32 quiet cores at 250,000 a second, with the gathering and the larger young generations, the tiers took 17.7, 5.4 and 5.3, in one run. The faster store's higher rate has a part in that. Eight gateways in place of six gained nothing.
What is left has no large part. Fuller nodes are the nearest way to it, since a turn's cost is then shared by more calls.

## The load generator, standbys, and an ordinary mix

The generator takes 12 µs a checkout on its loops and 2 in its collector, and its profile is as flat: the largest part is signing tokens, at 8%. We left it. Its quarter of 32 cores fills at about 500,000 a second, and used 3.3 of 8 at the nodes' capacity.
Standbys took no CPU in those runs, since a full machine rehearses none.

An ordinary mix on `small`, at 7,500 requests a second on four cores, took 400 µs a request, with a p99 of 52 ms:

| Cause | CPU-µs |
|---|--:|
| C2, two thirds or more of it in the stores. A rare kind of request takes minutes to reach it, and p99 is worst while it works | 110 at first, 50 after 20 s |
| The stores' apply threads. Three fifths is pages of orders, at about 0.5 ms each | 83 |
| The stores' loops and logs, which wake 10,000 to 15,000 times a second | 75 to 97 |
| The other tiers' loops, with too few calls in flight to gather any | 122 |
