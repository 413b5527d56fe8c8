# What the fixes cost at the peak

`./tallowpay drill peak --topology compact` on a quiet AMD EPYC with 32 cores, alternately on release 0.4.0 (391be1ff) and on 421c4a8c. All five promises held in all six runs.

| Commit | Verdicts | p99 (ms) | CPU-µs a request | Checkouts lost to patience |
|---|---|---|---|---|
| 391be1ff | pass, pass, pass | 15.7, 22.9, 34.1 | 155.5, 153.5, 154.1 | 0, 0, 1,420 |
| 421c4a8c | **fail**, pass, pass | 51.2, 16.7, 49.6 | 158.0, 157.3, 153.1 | 2, 20, 1,063 |

The failed run's report was not kept; its p99 of over 50 ms is the likely reason. The higher p99 has not been looked into. Capacity was not measured.

The same on 784bd1a3, which adds the watermarks, the boot clock and the handover of gateways. Each commit ran its own harness. All five promises again held in all six runs.

| Commit | Verdicts | p99 (ms) | CPU-µs a request | Checkouts lost to patience |
|---|---|---|---|---|
| 391be1ff | pass, pass, **fail** | 29.3, 33.0, 70.4 | 160.8, 159.8, 155.9 | 1,433, 1,206, 3,076 |
| 784bd1a3 | pass, pass, pass | 29.8, 8.6, 28.3 | 155.9, 154.3, 158.7 | 81, 24, 0 |

This time it was the release that missed the p99 of 50 ms, so that miss is probably the machine's. No cost shows at this rate.

## At 70% of capacity

`./tallowpay drill ledger-stall` on the same kind of machine, alternately. Each run searches for its own capacity. All five promises held in all six, and each failure is of the scenario's own limit of 20 ms for the p99 of refusals.

| Commit | Verdicts | Checkouts a second | Refusal p99 (ms) | CPU-µs a request |
|---|---|---|---|---|
| 391be1ff | **fail**, pass, pass | 220,307, 241,231, 217,572 | 23.4, 14.0, 14.2 | 66.7, 61.2, 66.9 |
| 33feaace | **fail**, **fail**, pass | 247,254, 242,841, 247,032 | 24.5, 23.0, 15.7 | 60.7, 61.3, 60.4 |

No loss of capacity shows. Whether the slower refusals come from the fixes or from the higher rates is not known.

**Which refusals are the slowest 1%.** Three runs on 5 cores of a busy machine, at set rates, with each history sorted by latency from about the stall on:

| Checkouts a second | Refusal p99 (ms) | The slowest 1% |
|--:|--:|---|
| 21,000 | 8.6 | `stalled` and `retry_budget`, in the same mix as all refusals |
| 36,400 | 10.8 | The same kinds, with twice the share of `retry_budget` |
| 36,400, and overloaded before the fault | 48.6 | 88% `unread` |

In each run most came in about ten bursts, one gateway at a time. No sign of a wait in an inner tier showed. In the third, the gateways' safepoints around the stall took 12 ms at most. A request is only `unread` after 25 ms in its
socket, so the scenario fails whenever a hundredth of its refusals are. The likely cause is a gateway that is short of CPU for a moment, and no bug was found. The failures of 23 to 24 ms above were not reproduced.

## At the peak again

`peak` on `compact` as above, on 9dd0aac1, which adds the callers as witnesses, the account of room and the wait for prices. All six runs passed, with all five promises.

| Commit | p99 (ms) | CPU-µs a request | Checkouts lost to patience | Latency back after (s) | Refusal p99 before the stall (ms) |
|---|---|---|---|---|---|
| 391be1ff | 17.7, 39.7, 32.8 | 156.9, 154.7, 155.4 | 20, 336, 32 | 0.1, 0.1, 0.1 | 3, 4, 6 |
| 9dd0aac1 | 18.4, 32.0, 29.9 | 155.2, 157.2, 152.6 | **3,296, 1,956, 7,373** | **9.0**, 0.1, **4.9** | **81**, 5, **127** |

Each run of the fixes lost more shoppers to their patience than any of the release's, and sent more requests. 784bd1a3 did not show it, and one run of 56b401a4 lost none.

**No cause was found in the code.** The book of a 4 s stall takes 26 s to drain, of 30 s of patience, so a hiccup in that time loses shoppers in any version. The gateways' simulation (`Shop`: six gateways, three shards, the same seed) was compiled against
each commit, and lost exactly the same number in each:

| Besides the stall | Lost at 20,000 a second, on 391be1ff, 784bd1a3, 9dd0aac1 and 56b401a4 | At 80,000, on 784bd1a3 and 9dd0aac1 |
|---|--:|--:|
| Nothing | 0 | 0 |
| One shard stalls in the drain, for 0.4 s and for 1 s | 0 | 0 |
| All gateways pause for 0.6 s, 3 s before the stall | 0 | 0 |
| All pause for 0.2 s in the drain | | 0 |
| One pauses for 0.6 s in the drain | 810 | 3,568 |
| All pause for 0.6 s in the drain | 4,890 | |

So the pacer, the holds and the account of room decide as they did. The stores' new trims of native memory took 4.8 ms at most in a drill of one group at 20,000 a second, which lost nobody.
Not ruled out: that the processes of 9dd0aac1 have more hiccups at the full peak. Three runs of each cannot tell that from the machine.

## At the peak, on d6decb11

The same again. All six runs passed, with all five promises and 1.17x.

| Commit | p99 (ms) | CPU-µs a request | Checkouts lost to patience | Latency back after (s) |
|---|---|---|---|---|
| 391be1ff | 16.8, 19.4, 19.8 | 158, 150, 152 | 0, 2,676, 2,298 | 0.1, 0.1, 0.1 |
| d6decb11 | **43.2, 22.2, 37.9** | 159, 157, 157 | 1,521, 2,043, 727 | 0.1, 0.1, 0.1 |

This time the release lost as many shoppers. But each run of the fixes had a higher p99 than any of the release's, which the three earlier comparisons did not show. The cause was not looked for.

## At 70% of capacity, on 00d81ec3

`ledger-stall` as above. All five promises held in all six runs, and no shopper was lost. Each failure is of the scenario's limit of 20 ms for the p99 of refusals.

| Commit | Verdicts | Checkouts a second | Refusal p99 (ms) | CPU-µs a request |
|---|---|---|---|---|
| 391be1ff | pass, pass, pass | 233,949, 226,773, 252,122 | 19.8, 18.6, 19.3 | 65, 64, 59 |
| 00d81ec3 | **fail**, pass, **fail** | 206,240, 221,652, 229,176 | 22.9, 19.3, 20.6 | 70, 66, 65 |

In each pair the fixes found less capacity, by 2 to 12%, and took more CPU. The comparison on 33feaace did not show that.

## Crashes at the peak, on aff9efc8

80,000 checkouts a second on `compact`, from 500,000 shoppers with deadlines of 30 s. All gateways, then the store's leaders, and then every node crashed for 4 s, a minute apart. The two commits ran alternately on 32 cores of their own.

| Commit | Verdicts | CPU-µs a request | Back after the gateways (s) | Back after every node (s) | Worst refusal p99 (ms) |
|---|---|---|---|---|---|
| 1120b0c4 | **fail**, **fail**, pass | 188, 170, 176 | 8.3, 0.6, 0.6 | 7.1, 2.4, 2.4 | 83, 32, 43 |
| aff9efc8 | pass, **fail**, pass | 173, 172, 170 | 0.5, 0.5, 0.5 | 2.5, 2.3, 2.7 | 11, 22, 34 |

No cost of format 5 and its fixes shows. `recovery` held in all six. The first failure was of the scenario's own limits, while the host withheld CPU.
The other two seem to be of `amplification`, but only the end of their reports was kept, so the figure is not known. Passing runs reached 1.18x. In all six, 99.9% of first attempts were not good again before the run ended.
