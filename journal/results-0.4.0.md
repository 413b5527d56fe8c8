# The first runs of 0.4.0

[The final runs](final-runs-0.4.0.md) supersede these, and two of the guesses below were wrong. The results page of commit 621b60f9 has the figures. This entry says how to read the bad ones.
The matrix and the drills on 8-core machines ran on 4e801fd1, the comparisons on d75fd5b (with `--capacity 30000`), and the capacity searches on 84aeaf61.
Two later fixes, to pipelined requests and to damaged journal frames, are only in the drills on 24 cores, which ran on 8cd16b80.

## The matrix got worse

Of 112 cases, 0.3.0 kept the five promises in 106 and passed 103. 0.4.0 keeps them in 84 and passes 25. An earlier pass, on bd4e37e, was about as bad.

| Outcome | Cases |
|---|--:|
| Passed | 25 |
| Kept the five promises, but the drill failed `warm_checkouts` | 59 |
| Broke a timing promise: `recovery` 19 (all by the p99 of refusals), `no_expired_work` 8, `amplification` 4 | 24 |
| Void, because the generator lagged. That drill also broke `no_expired_work`. | 4 |

No write was lost, doubled or falsely refused in 235 million requests. The slowest return of goodput took 12.1 s.
Four cases share a drill, and `warm_checkouts` and `no_expired_work` are judged over the whole drill, so one breach marks all four.

Three things differ from 0.3.0's run:

- The load. 85% of capacity was 25,000 to 135,000 requests a second on six cores. Requests are cheaper, and [the search](capacity-search.md) no longer
  stops at a hiccup, so less CPU is left idle for the compilers and for the return of a backlog.
- The machines. Thirty alike, all busy at once, gave capacities five times apart. On the worst, the search found 6,309 a second and
  the drill's floor raised that to 29,633.
- The product. Requests wait, and a gateway can refuse unread.

To take the load out of it, we ran the matrix once more on the same machines with `--capacity 42000`. That offers 35,500 a second, about the mean of 0.3.0's run.
It is an easier test, and does not replace the one above. 0.3.0 was not run again beside it.

| Build and load | Kept the five | Passed | Broke `recovery` | `amplification` | `no_expired_work` | Drills that failed `warm_checkouts` |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0, 85% of capacity | 106 | 103 | 6 | 0 | 0 | 1 |
| 0.4.0, 35,500 a second | 103 | 97 | 9 | 0 | 0 | 2 |
| 0.4.0, 85% of capacity | 84 | 25 | 19 | 4 | 8 | 21 |

So most of the loss comes with the higher load. At the old load 0.4.0 is still a little worse. All nine breaks were refusals with a p99 of 103 to 435 ms, and four of them followed
a gateway's freeze, or a hold or delay of its link. The two cold drills applied only 34% and 38% of their first checkouts.

## The cold start

Each drill starts 15 new JVMs, and warms them for 15 s. Capacity is measured on JVMs that have run for minutes. In 21 of 28 drills,
`warm_checkouts` failed, which asks that 99% of the checkouts in the next 5 s are applied. The worst three applied 30%, 36% and 53%.

Our first guess was that the machine was simply full. The reports show more than that:

| Offered/s | Good/s in those seconds | Median latency | The gateways' limits then | Ten to fifteen seconds later |
|--:|--:|--:|--:|--:|
| 25,062 | 2,500 to 9,300 | 40 to 50 ms | 160 to 350 | 15,000 or more |
| 36,865 | 10,000 to 18,000 | 34 to 52 ms | 280 to 740 | 29,844 |
| 73,229 | 24,000 to 90,000 | 31 to 46 ms | 760 to 3,800 | 28,000 or more |

The limit falls by a factor of 50 and latency stays where it was, so the delay was not of the admitted requests' making. We take it to be
the compilers, which we did not confirm with a profile. The limit keeps shrinking although shrinking does not help.
A fourth drill failed with limits over 17,000, so this is not the only cause.

The design to try next is a limit that stops falling when a fall has not shortened the delay. A longer warm-up would make the drills pass,
and would hide what a restarted cluster really does, so the warm-up is unchanged.

## Late starts

Three drills started work late: 8 of 57 million starts in one, and 2 of 95 million in another, by 277 and 596 ms. All three delayed or held the callers' link.
The two attempts that we read were second attempts, sent with about 20 ms of patience left, and never answered. The gateway cannot see time on that link,
and the checker allows for it, but these went past the allowance. We do not know whether they waited in the generator or in the gateway.

## The plain stall

`ledger-stall` kept the five promises in all six runs, and passed its own thresholds in one.

| Setting | Offered/s | Finished (limit 99%) | Refusal p99 (limit 20 ms) |
|---|--:|--:|--:|
| Three 8-core machines | 25,000 to 48,000 | 70%, 94%, 97% | 80 ms, within the limit, 35 ms |
| 24 cores, 70% of capacity | 200,000 | 100% | 63 ms |
| The same, with the collectors' logs on | 200,000 | 100% | 28 ms |
| 24 cores, at the peak's rate | 80,000 | 100% | 11 ms |

The logs show one young collection of 24 to 28 ms in each gateway, under a second into the stall, when the requests caught in flight all survive it. The other 70 took 2 or 3 ms on average.
The generator's own lag, 18 ms at p99, counts too. Other work ran on the machine's remaining cores.

## Capacity beside 0.3.0

`bench/same-work/release-0.3.0` and `capacity` on 84aeaf61, alternately, on `compact` with 32 cores, of which the generator has 8.

| Pair | 0.3.0, requests/s | CPU-µs | 0.4.0, requests/s | CPU-µs | Of that, gateway | Store |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 59,097 | 267 | 217,465 | 68 | 19 | 34 |
| 2 | 84,772 | 188 | 191,580 | 84 | 23 | 42 |
| 3 | 85,238 | 207 | 341,463 | 55 | 19 | 26 |

By the medians that is 2.6 times the rate at a third of the CPU. The goal was 30 µs, and 18 for the store; both are missed. The host was contended in the first pair and in 0.4.0's
second run, so the spread says little about how well the search repeats.

## The mixed crowd

Beside callers who ignore hints, we are the only policy that holds 1.2x, and we pay for it: 79% of the stalled checkouts finish,
where three rivals finish over 99% at 1.7x to 3.9x. The drill's tiers had room for that extra load. A bound that is never
passed is worth its cost only where they have not.

## The outside audit

It ran on 8 cores, beside other work: the default and upgrade runs on d89cc11d, and the rest on 8cd16b80. **It does not pass.**

| Check | Verdict | Evidence |
|---|---|---|
| `durable_once` | Held | 185,016 money writes in 17 rounds, with foreign, rotten and half-copied disks |
| `refusal_final` | Held | 76,288 refused attempts; the slowest close took 7.1 s |
| `amplification` | Held | 1.192 at the gateways, 1.126 behind them |
| `no_expired_work`, for writes | Held | 16,377 attempts |
| `recovery`: 15 s | Held | 5.1 s at worst |
| `recovery`: refusal p99 | **Broken** | 326 ms in `blackout`; at most 79 ms in the other rounds |
| Coming when told | **Broken** after a gateway's fault | About 55% were refused |
| `--crowds` | **Void**, and broken in an earlier run | Bystanders got 35 to 37% good answers, against a limit of 99%. 0.3.0 passes, at a tenth of the rate. |
| The upgrade from 0.3.0; `--chores`; `--trials` | Held | 27,988 old writes replayed |
| `--old-keys` | **Broken** | See below |
| Broken builds | Two failed, as they must | `no-sync` was void: the store answered `history_lost`, and the read-back timed out. It had failed properly on bd4e37e. |

### Old keys, and a bulk sender that starves

`--old-keys` passed on bd4e37e, with 3.57 million keys, an upgrade and eight rounds of faults. On the last code, with a power loss as its last round, it failed three times of three:
102,262 and 75,723 keys had no definite answer after 120 s. The balances were then off too, since the audit expects every key to be paid in the end. No answer to a key was wrong.

We first blamed the busy cores. It failed alone as well. We then suspected the upgrade, and the third run left that out, gave up after 25 s, and counted the answers. Every one of the last
245,000 refusals was 429 `retry_budget`, and only 2% of the keys that were left got through in 25 s. So the gateway is the cause, and not the store.

The audit's sender ignores hints, and goes round its keys at its own pace. From the code, we think that each key misses its slot, is refused as unbooked, and is booked again.
The book then stays full of slots that nobody uses, and the spare stays promised to them. That is not confirmed, and we do not know whether bd4e37e was better or only had longer to drain.
The design to try is to give a key that has missed a slot no second one, or to hand unused slots to unbooked retries at once.
