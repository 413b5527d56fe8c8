# What the gateway, pricing and the ledger cost

## The problem

At capacity on 32 cores a checkout cost the gateway 23 CPU-µs, pricing 9 and the ledger 8, against 16 for all three. It was no regression: [5835c905 took 20 to 23, 6 and 5](final-runs-0.5.0.md) on the same topology.
Its 8.4, 2.9 and 2.8 were of two gateways, one pricing node and one ledger at 175,000 a second, where a node has three to six times the load.

## Method

One node of each tier and three replicas on four cores of a busy 32-core Xeon virtual machine, with the load on the same cores: Poisson checkouts of two lines over HTTP/2, a new token each, 200,000 shoppers and 100,000 products, drawn evenly.
Figures are CPU-µs a checkout of a tier's loop, from `/proc`, over 3 to 8 s. **Runs in turn differ by 7% with no change.** Steal was under 1%.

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

- The young generation is three eighths of a heap of 1 GiB or more, up to 768 MiB. With 768 in place of 128, p99 at 160,000 a second on 32 cores fell from 92-285 ms to 28-46, in one run each. A node that is busy holds that much more memory.
- A checkout in flight keeps about 20 objects in pricing where it kept 35, and 23 in the ledger for 28. That was not timed alone.
- The gateway's stays at 128 MiB, [for the first collection of a stall](waiting-and-the-collector.md).
