# What a full gateway reads

## The problem

A gateway that was behind refused requests unread, whoever sent them. Beside one merchant's crowd the other shoppers finished 55% of their requests. It also took every hiccup for
overload, and refused 1 to 2% of a steady load.

Unless a line says otherwise, figures are single runs on 8-core virtual machines (AMD EPYC), whose speed changed by a third from one hour to the next.

## The roofline

In `flash-crowd` the gateways get 4.4 times the capacity in attempts: 300,000 a second on these machines. A request refused after its headers costs about 3.5 µs in a cluster, and one that
is read and refused about twice that. So the two gateways need 1.6 to 1.9 of the nodes' five cores, whatever they decide. The generator needs 2.4 to 2.8 of its three.

## Telling the crowd from its bystanders

| Option | |
|---|---|
| Check the token and parse the body, as the gate's fairness does | It is what the loop has no time for. |
| Throttle each flow by its share of refusals | Not built. One full shard would drag the other down, and a crowd's bystanders with it. |
| **Guess the sender from the token's last bytes and the body's `merchant`** | Built: `Senders` and `Crowds`. Nothing is counted until a request waits 15 ms or one is refused as unfair. |

A guess decides only who is refused first. A stranger can make a merchant look like a crowd, but that matters only at a gateway which would have refused its shoppers anyway.

Two rules use it. A late request is still read if most requests rank below it. And a crowd that the edge refuses with no slot is read at twice its useful rate,
so that the tiers keep their CPU.

| `flash-crowd` on `small` | 100% | Goodput, of 100% (limit 80%) | Others finished (95%) | Their checkouts (99%) | Refusal p99 (100 ms) |
|---|--:|--:|--:|--:|--:|
| Before | 88,000 | 99%; 34%, void | 55%; 30% | 63%; 48% | 553; 2,069 |
| Crowds (`e27fae6c`), with the generator's collector mended | 60,000 to 75,000 | 59, 61, 94% | 66, 66, 88% | 67, 68, 87% | 256 to 676 |
| And helpers that stay (`e633f815` and builds near it) | 65,000 | 54 to 98%; median 76% of six | 57 to 90%; median 79% | 77 to 90% | 250 to 627 |
| The same, with the crowd's carts at the hot merchant | 70,000 | 93% | 96% | 94% | 264 |

**It does not pass on 8 cores.** The machine is simply full: the gateways' threads wait for a CPU two to three times as long as they run, and the generator's own lag is 50 to 280 ms at p99.

The last row is not the shipped test. The generator ignores `hot_merchant` for carts, so a fifth of the crowd is cart edits at 20,000 merchants, which no gateway can tell from the others'.
They are 42% of capacity on top of the others' 40%, and the dearest requests in the store. We left the generator as it is.

On a quiet machine with 32 cores it fails too. 100% was 244,798 a second, so each gateway got over 500,000 attempts a second. Seeds 1, 2 and 3 on `654fc862`, in turn:

| | Goodput | Others finished | Their checkouts | Refusal p99, ms |
|---|---|---|---|---|
| As shipped (seed 1 was void) | 68, 81, 71% | 73, 88, 79% | 93.4, 93.6, 94.3% | 1,167, 88, 155 |
| With the crowd's carts at the hot merchant | 56, 88, 101% | 92, 97, 97% | 94.7, 95.3, 95.7% | 148, 192, 54 |

**No fairness by merchant can finish 99% of the others' checkouts here.** The hot merchant is also the first of their skewed market, so 5.7% of their checkouts are its own, and are refused with the crowd's.
That is about all that the second row loses. The scenario needs a hot merchant at which the others do not shop, or a threshold that leaves those checkouts out.

In `harness/audit/run --crowds` the gateway has one core. Bystanders of a hot shopper and of a hot merchant got 53 and 69% good answers before, and 99.9 and 99.9, 96.9 and 98.9, and 98.9 and 95.5% (void) in three runs on `654fc862`. The limit is 99%.
In the two runs that we traced, most of their remaining refusals were `stalled`: the inner tiers share one CPU, and stand still for 150 ms while the crowd's queue is in them.

## What went wrong on the way

- **The helpers came and went.** Connections moved back when the threads together used under 1.05 cores. On a busy machine they never get more, so every second the whole load
  returned to a loop that had two thirds of a core, and waits reached 400 ms. `Spreading` now also goes by whether a crowd is being shed. That replaced its growing rests.
  The price is that a gateway under a quota of one core keeps its helpers while it is overloaded.
- **Then they came too readily.** At first any shedding called them. At 85% of capacity a cold start or a crash then spread the connections, the gateways took half as much CPU again from a full machine,
  and the shedding went on: `hot-merchant` failed twice, and one recovery took 47 s. Only a crowd that sends two requests in three calls them now. The other figures here are from before that.
- **The first throttle kept debts.** It stopped reading a crowd until its count of refusals had decayed, which took up to 700 ms. It now reads an even share.
- **`unread` invited callers back.** Our client returns from it on a new connection, but gives up after a refusal with no slot. In a lasting overload the late ones now get `overloaded`.

## Hiccups

Late requests were rationed at 2,000, which is 40 ms of traffic. Refusing them saves no caller anything if the loop would catch up anyway, so `Lateness` now serves them all, up to the
150 ms at which they are stale. It refuses unread when lateness lasts 300 ms. One ration replaced three. `steady` at 48,000 a second then refused nothing.

The first version did so during a recovery too. It now serves a hiccup only while under 2% of verdicts are refusals. The two in turn at 98,000 a second, on a machine whose goodput before the
first fault ranged from 79 to 100%, so this is weak evidence. Cells are recovery in s, and refusal p99 in ms.

| Crash of | Always serve | **Only while healthy** |
|---|---|---|
| Gateways | 10.0, 11.7, 47.0; 105, 107, 162 | 4.9, 8.3, 2.5; 157, 162, 62 |
| Pricing | 21.7, 4.1, 20.0; 204, 45, 184 | 4.6, 1.6, 0.6; 100, 33, 5 |

## Where it ended

One run each on `bc4f4295`, on two machines, with `--capacity` from an hour or two before. All failed.

| Scenario | Offered/s | Result |
|---|--:|---|
| `hot-merchant` | 60,500; 85,000 | 94.7% and 99.5% good before the fault, against 99.9%. The build before these changes had passed on the first machine two hours earlier, and was not run again, so this may be a regression. |
| `ledger-stall` | 59,000; 80,000 | Refusal p99 of 10 and 8 ms until recovery, but 44 and 50 over the run. 88% and 82% finished. An hour earlier, the first machine gave 13 and 23 ms, and all finished. |
| Crash of the gateways; of pricing; `delay` | 98,000 | Refusal p99 of 207, 40 and 74 ms. |
| `flash-crowd` | 162,000 | Void. The others finished 57%. |

`overload` was not held for ten minutes: within 40 s the generator's heap was full, at 165,000 to 255,000 a second.

## What lost

| Option | Result |
|---|---|
| Inner tiers 9 or 10 steps nicer than gateways, not 5 | `flash-crowd` 78% finished, as without. Refusal p99 in the audit's `blackout`: 60, 71, 108 and 110 ms, against 32, 61, 78 and 120. |
| Slices of 0.3 ms for the gateways' threads | Their wait for a CPU did not change. |
| A fixed young generation of 160 MiB | Half the time in pauses, and a refusal p99 of 260 ms; the other figures were no better. Not kept: [waiting requests](waiting-and-the-collector.md) need short collections. |
| Comparing header names by words; keeping a refused stream out of the map (`d65de110`) | 5% of a profile, but nothing in `bench/gateway/run`: 4.0, 5.0 and 4.3 µs against 3.9, 3.6 and 5.4. Taken back. |

A profile of the crowd is flat, and its largest entry is the kernel's send, at 7%. A much cheaper refusal would take a second decoder that makes no objects.

## Slow refusals after faults on the callers' link

Most were the generator's. Its collector ran every second over all waiting callers, and stalled it just as each fault ended. Three quarters of the slow refusals carried tickets, so the gateway had
read them in time. Cells are refusal p99 in ms.

| | Offered/s | `delay` 4 s | `hold` | `drop` | `freeze` | `delay` 10 s |
|---|--:|--:|--:|--:|--:|--:|
| Before the generator was mended | 38,000 | 84 | **351** | 72 | 64 | 97 |
| | 68,000 | **458** | **484** | **141** | **778** | 64 |
| After | 47,000 | 74 | 67 | 47 | 51 | 41 |
| | 68,000 | 58 | 54 | 49 | 58 | 81 |
| With `Lateness` | 51,000 | 60 | 81 | 50 | 56 | 41 |
| | 101,000 | **686** | 59 | 46 | **499** | **118** |
| | 101,000 | **146** | **289** | 56 | 51 | 41 |

The last two ran at 85% of the capacity searched before them, but served only 70 and 85% of that before the first fault. So the promise still breaks on a machine that is full.

## Late starts

There were three causes, of which the first two are the gateway's.

| Cause | Evidence | Fix |
|---|---|---|
| A gateway 30 to 200 ms behind lets its TCP window fill. What waits in the caller's socket then seems new. Only a wait over 200 ms was followed with a PING. | `flash-crowd` had 19 late starts, and the kernel counted 697 closed windows. | `HeldBack` dates deadlines, and only deadlines, from PING to PING. |
| A connection that moved to a helper was taken to have been polled there before it arrived. | From the code. | It is marked unread when it arrives. |
| The checker allowed an attempt its time on the link only up to the last look that saw it under way. With 20 ms of patience left, a stall of the generator between two looks made a breach. | Both known cases were such attempts. **We could not reproduce it**: 27,000 starts with 20 ms budgets were all excused by the old rule, with a generator that did not stall. | [Since taken back](final-runs-0.4.0.md#the-matrix): the allowance runs to the first look that saw it arrived. Our client sends nothing with under 200 ms left after a greeting. |

No run since the first two fixes has had a late start.
