# Three times capacity for ten minutes

`overload` asks for 90% of capacity as goodput, with a p99 of 100 ms, while the load generator shares the cores. It had never passed. Four things stood in the way, each hidden by
the one before. Figures are single runs of `small` on an 8-core virtual machine (AMD EPYC) unless they say otherwise.

## 1. The gateways had no CPU left

See [own-http2.md](own-http2.md). At 167,000 a second (on 8 faster cores) the old gateways hung up on 6,400 connections in 30 s, and goodput fell from 43,000 to 13,000.

## 2. The generator collapsed

It stood still for seconds just as refusals set in, twice running, and recovered once its heap had stopped growing. The cost was the first touch of each page, which is dear
on a virtual machine. It now takes that memory before the warm-up. Also, a third of its CPU had gone on copying callers who were waiting to retry, once a second; they are now
promoted after one collection. With a cheaper decoder it went from 17 CPU-µs an attempt (on the faster cores) to 9.

## 3. The queue was too long

The limit held the queue at its target of 40 ms, which is a p99 of 200. Runs of 25 s at 129,000 a second, where capacity was 42,900:

| Target | Goodput | p50 | p99 |
|--:|--:|--:|--:|
| 40 ms | 54,600 | 70 | 200 |
| 20 ms (a second cluster started during its last seconds) | 50,200 | 37 | 100 |
| 18 ms | 54,400 | 33 | 84 |
| 12 ms | 39,900 | 26 | 63 |

| Option | |
|---|---|
| A target of 20 ms always | Not chosen. A crowded machine or a CPU quota adds that much delay at any load, and the limit would chase it down to its floor. |
| 20 ms once the limit has bound for a second | Not built. It would bind in every slow recovery, when the deep queue's throughput is needed most. |
| **Half the target once demand is twice the best recent throughput** | A fault at 85% never gets there. If throughput falls to a quarter, the delay is not ours, and the rule rests for 20 s. |

The first version was for each route. Reasoning it through showed that a swamped payment flow would then yield to quotes, so one `Swamping` serves a whole gateway. The second never
fired in a long run: it took the best throughput from half a second, and such moments reach twice the measured capacity. It now uses an average over 4 s. The third began at 1.3 times, which a cold cluster
at 85% reaches, and so slowed warm-ups; 1.3 is now only where it ends.

The limit can count demand only if it sees every refusal. An edge that remembered a full gate for a millisecond, to save parsing bodies, hid nearly all of them, so the edge now asks
the gate itself (`Gate.turnAway`).

## 4. The store aged

The first full run held a p99 of 69 ms throughout, but goodput sank from 39,000 to between 17,000 and 29,000. After 17 million checkouts each of the 100,000 shoppers had 175 keys, their
64-byte filters passed a quarter of new keys on to RocksDB, and those searches were 44% of the cost of applying. Capacity is measured on an empty store. Other virtual machines on the same hosts grew busy during that run, which may be part of the fall.

`bench/state checkout 6000000 25000`, all four at once, at about 230 keys an owner, and over the whole run:

| CPU-µs a checkout | Calls | Flushes | Whole run, with merges |
|---|--:|--:|--:|
| As it was | 21.0 | 3.5 | 26.0 |
| Further filters in the head, each twice the last | 14.8 | 4.8 | 23.9 |
| **Filter blocks of 64 KiB in RocksDB** | 17.2 | 3.9 | 22.2 |
| Both | 13.6 | 4.9 | 23.0 |

The further filters (commit "Give an owner with many keys finer key filters") make every flush write larger heads, and a mistake in them would charge twice, so they were taken out.

## The four full runs

| Build | Capacity | Goodput | Last minute | p99 | Memory growth |
|---|--:|--:|--:|--:|--:|
| Targets cut to 40%, the store as it was | 37,400 | **84%** | **76%** | 69 | 8.0% |
| Targets halved, the further filters | 29,500 | 122% | 139% | 86 | **11.8%** |
| Targets halved, larger filter blocks; seed 2 | 37,400 | 105% | **87%** | 79 | 9.2% |
| The same, seed 3 | 37,400 | 106% | 105% | 78 | 9.3% |

Only the last passed. An earlier one was stopped after 150 s, at a p99 of 180 ms, because the rule had not fired.

Still open: a cold cluster at about 110% of capacity can be taken for swamped just after its warm-up. In two pairs of runs that cost 13% and 28% of its goodput.
