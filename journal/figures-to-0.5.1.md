# Single runs, up to 0.5.1

These figures stood in the manual. They are of the code of their day, mostly on busy cores.

## One limited product

On 32 AMD EPYC cores, one product takes 30,000 checkouts a second beside 10,000 other requests, whose checkouts all finish (`drill limited-product`, three runs). Latecomers have their 409 within 12 to 19 ms at p99.
The buyers' p99 is 111 to 218 ms, which misses the scenario's own limit of 100.

## A large group

One group with 150 million archived checkouts and 20 million accounts, and heaps of 1,536 MiB:

```sh
bench/state fill /data/full 0 1 150000000 20100000 /data/archive    # 36 minutes, 35 GB
bench/large-store/run cold /data/full /data/archive 150000000
bench/large-store/run restart /data/full /data/archive
bench/large-store/run capacity /data/full /data/archive
bench/large-store/run soak
```

These are single runs at 2,000 checkouts a second. All nodes and the load shared four cores of a busy AMD EPYC, so the times say little about replicas with machines of their own.
Starts, transfers and reads have since [become cheaper](large-store.md#the-causes), and have not been measured again at this size.

| | Goal | Measured |
|---|---|---|
| Bytes that an archived checkout leaves | 30 | 25, and 93 for each account. That leaves out about 6 for the hashes of last entries, with which it misses the goal. |
| Goodput is back after all replicas were killed | 10 s | **33 s** |
| A rebuild under load | Follows the working set | **Not done after 99 s.** It copies 5.7 GB, of which 3.7 are indexes that grow with the history. |
| Checkouts' p99 beside 32 readers and 500 refunds a second | Twice the usual | **62 to 195 ms,** against 28 to 56 |
| Capacity | 80% of an empty store's 19,300/s | Not known. The search was cut off at 11,700/s. |
| An hour's soak of a new store at 1,400/s, with heaps of 256 MiB | Level | Files (about 140) and threads are level. Memory is about 610 MiB, and rises by 0.5 MiB a minute while [two caches fill](bugs/store-memory-rises-in-a-soak.md). |

## A Java client without a standby

`harness/finds/clients-new-callers-lose-to-silent-gateway/run` sends 100 checkouts a second, and loses one of three gateways for good. Each row is one run on three shared cores, without standbys:

| The gateway is | Callers | 90% of goodput after | Lost, of the next 4,000 |
|---|---|--:|--:|
| Killed | New for each call, or connected | 0 s | 0 |
| On a dead machine | New for each call | 2 s | 0 |
| Frozen | New for each call | 16 s | 0 |
| Frozen | Connected, 8 calls a second each | 3 s | 0 |
| Frozen | Connected, a call in 3 s | 14 s | 268 |
| Frozen | Connected, a call in 25 s | 34 s | 700 |

## Providers' tokens

`bench/sign-in/run` sends 500 checkouts a second through one gateway of six nodes. These are the ranges of three rounds, with the callers and all nodes on four AMD EPYC cores:

| Token | Beside 20,000 bad tokens a second | Applied, of 6,000 | Median, ms | p99, ms | Gateway's cores |
|---|---|--:|--:|--:|--:|
| The cluster's own | | 6,000 | 1.4 to 1.5 | 3.1 to 4.2 | 0.10 to 0.20 |
| RS256, each new | | 5,955; 45 got 429 | 1.8 to 1.9 | 4.8 to 102 | 0.22 to 0.26 |
| ES256, each new | | 6,000 | 2.2 to 2.8 | 7.0 to 20 | 0.42 to 0.46 |
| ES256, cached | | 6,000 | 1.5 to 1.7 | 3.5 to 5.2 | 0.11 to 0.12 |
| ES256, cached | Forged, on four connections | 6,000 | 1.3 to 1.5 | 11 to 14 | 1.21 to 1.24 |
| ES256, each new | The same | 6,000 | 4.2 to 4.6 | 12 to 14 | 1.20 to 1.23 |
| ES256, each new | With an unknown key | 6,000 | 1.8 to 2.1 | 12 to 16 | 0.69 to 0.72 |

## Converting old data

| Checkouts | Old state | Time | Further disk at most | New state | Resident memory at most |
|--:|--:|--:|--:|--:|--:|
| 1 million | 144 MB | 20 s | 330 MB | 135 MB | 380 MB |
| 5 million | 730 MB | 76 s | 1,740 MB | 680 MB | 400 MB |

These are single runs of `ConversionBenchmark` with a heap of 128 MiB, on a busy AMD EPYC with the files cached. At that rate 100 million checkouts take 25 minutes (extrapolated).

## Single parts

With nothing behind it, one gateway thread takes 4.4 CPU-µs to serve a checkout, 3.2 to refuse one, and 1.5 to refuse it unread
(`bench/gateway/run`, batches of 200, AMD EPYC, median of three). One replica's state machine takes 7.3 CPU-µs for a checkout in one run of `bench/state`, or 9.3 on the leader, and 12 to 15 for a cart edit. Once its accounts
outgrow their cache a checkout takes 12 to 14 ([method](payment-journal.md)). [The store's profile](store-cost.md) has the rest.
