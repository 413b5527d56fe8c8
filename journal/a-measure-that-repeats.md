# A measure that repeats

**Problem.** Two builds could not be compared, and some runs said nothing.

- Two searches for capacity, with different holds and neighbours, came out 35% apart. So "85% of capacity" was not one load.
- A run whose faults came close together was void, whatever the cluster did.
- In a fault of two minutes, callers who had rightly waited out their 30 s counted as slow refusals.
- Goodput was "back in 0.1 s" while one first attempt in twenty still failed.
- Foreign HTTP/1.1 clients used up the generator's descriptors, and a `drop` under a `delay` dropped nothing. Both voided the run.

No change here touches the product. Whatever a verdict gains by it is the measure's gain.

## 100%

It is the median of three searches with the 10 s hold, each on a new cluster. Before, it was one search with a 4 s hold, raised to 0.6 of the most that any
trial served. That floor is gone: the median passes over one stray search, and a floor makes 100% mean two things. A drill without `--capacity` now searches for three times as long.

Three searches on one cluster would save two starts and preloads. They would also share its leaders, its compiled code and a store that grows, so they would not be three samples.

## Faults in a row

Goodput that stays until the next fault is back. A fault that begins before that, and within the 15 s, joins the episode. Overlapping faults always do,
which is kinder than before: a short fault inside a long one used to be timed from its own end.

That rule could have hidden a failure in a chain of the matrix, where the next case began 14 or 15 s after a fault's end. A case that was not back by then would have taken
its successor's quick recovery. Chains now leave at least 17 s.

An independent reader found another hole: a stall inside a long, harmless fault was timed from the long one's end, which could hide a minute's outage. If goodput is at its level when the stall begins, the stall is now judged by itself.

## Long faults

An attempt is counted apart if the fault lasted over 10 s, it was sent before the first 10 s were over, and it was refused in the last tenth of its deadline.
A refusal after 20 s of a 30 s deadline did not expire, and is still slow. A 10 s fault takes a moment to undo, so "over 10 s" is taken as over 11.
The record does not say which path an attempt waited for, so one that expires on a healthy path is counted apart too. A threshold on the healthy groups catches that.

## `recovery_999_s`

| Way to count | Why not |
|---|---|
| Good answers over arrivals, as `recovery_s` does | Answers in flight at a window's edges move the ratio by more than a thousandth in small cohorts. |
| Checkouts that finish at all, by their start | A checkout that was refused and served 25 s later would count as fine. |
| **Checkouts whose first attempt is good, by their start** | Chosen. |

A threshold's `group` takes requests whose shopper and merchant are both in the named groups. A price must be confirmed within 30 s, so in a longer outage a healthy group's shopper
cannot buy from a merchant of the dead one. That is the same path, not another.

## Sockets for foreign clients

| Option | Verdict |
|---|---|
| Every HTTP/1.1 connection in a socket holder, which also does its TLS | The holder's delay would count against the 5 ms of `no_expired_work`, and the link could not be timed, in small runs too. |
| **A Netty channel whose socket is in a holder, used once the generator has no descriptor** | The pool, TLS and the link's timing stay as they are. Holders start only if the scenario could need them. |

With `ulimit -n 1024`, the scenario that used to be void has a verdict (`AbortedDrillTest`). The holder's delay is still charged to the cluster for the connections that it has, as for devices with their own.

## Network faults on one link

Each fault is a routing rule, and the oldest rule took every packet. Giving drops the first rule would have cured the case that was seen, and left a hold or a second delay doing nothing.
Now what comes out of one detour is forwarded into the next.

The first try forwarded nothing, though a UDP packet by hand went through. The kernel finds an arriving TCP packet's socket before it routes it, and does not forward a packet that has one. `ip_early_demux` is off in the drill's namespace.

## The released product under both measures

"Old" is 5835c905. "New" is ae0e9c51, which has the same admission and the new measures; its snapshot transfer also differs. All runs are on topology `small`, on a virtual machine
with 32 AMD EPYC cores that ran nothing else, though its host had other tenants. The builds took turns. Every run is here.

### Does 100% repeat?

Four clusters searched side by side, on 8 cores each, with the market of `crash-at-peak` below. One after another, they would have taken over half an hour.

| Cores | Old: one search, 4 s hold | New: three searches, 10 s hold | New: 100% |
|---|---|---|---|
| 0-7 | 125,032 | 65,818; 93,491; 98,743 | 93,491 |
| 8-15 | 75,845 | 69,259; 90,140; 90,942 | 90,140 |
| 16-23 | 75,275 | 83,216; 85,446; 103,480 | 85,446 |
| 24-31 | 68,616 | 65,678; 83,037; 85,432 | 83,037 |
| Highest over lowest | 1.82 | 1.58 | 1.13 |
| Time, with a drill of 4 s | 113 to 203 s | | 450 to 557 s |

The median does the work: single searches with the longer hold still lie 58% apart. The gain over the old way rests on one sample. The other three old ones lie within 11%,
and the fourth ran on for over 80 s after its neighbours had ended. So 100% is good to about 13% here, and builds must still be compared at one `--capacity`.

Alone on all 32 cores, the old search gave 316,264 and 282,246, for the two scenarios below. The new one was not run there.

### Two scenarios

Each ran once on each build, which is too few to compare the builds. The new build was given the old one's 100%. **All four runs failed,** and none was void. None lost a write or answered wrongly.

`crash-at-peak` offered 221,000 checkouts a second. Times are in seconds, and "never" means not before the load ended.

| Crash of | Old: `recovery_s` | Refusal p99 | New: `recovery_s` | `recovery_999_s` | Refusal p99 |
|---|---|---|---|---|---|
| all gateways | 28.4 | 77 ms | 22.2 | never | 69 ms |
| the store's leaders | 0.1 | 95 ms | never | never | 291 ms |
| every node | 21.7 | 83 ms | never | never | 246 ms |

`expired_waiters` was 0. The new run also took the gateway to 1.211x, and three keys took over 15 s to close, the slowest 17.2 s. Its CPUs waited 379 s in all for the host's, against 80 s in the old run.
That may be why it did worse; we did not find out. The rule for long faults does not apply here, and the faults are too far apart to be one episode.

`shard-down-polled` offered 84,600 requests a second.

| | Old | New |
|---|---|---|
| `recovery_s` | 0.1 | 0.1 |
| `recovery_999_s` | | 0.1 |
| `first_attempt_recovery_s` | 11.8 | 26.6 |
| `expired_waiters` | | 270,169 |
| Refusals over 100 ms | 1,126,584 of 17,143,899 | 856,795 of 16,877,324 |
| Refusal p99 | 30.0 s | 30.0 s |
| `good_share` from 140 s (needs 0.999) | 0.946 | 0.933 |
| `good_share` of checkouts within group 0, during the outage | | 1 |
| Closes | within 15 s | one key took 52.4 s |

**The measure's own gain** can be read from the new run alone. With its expired waiters, 6.6% of the refusals are slow; without them, 5.1%. The limit is 1%, so no verdict changes.
Three quarters of the slow refusals are of attempts that the rule does not excuse.

`recovery_999_s` says 0.1 s while one request in fifteen still fails. We suspected the measure, and repeated the scenario on four busy cores, on later sources, with `--capacity 8000`, a freeze of 45 s and thresholds by kind.
It failed too, with a `recovery_s` of 6.7 and a `recovery_999_s` of 4.9. From 15 s after the fault, 99.9% of checkouts were good, but only 88.5% of all requests. Of the balance reads after the fault, 64% were good.
So it is reads that go on failing, and `recovery_999_s` does not count those.

### To repeat it

```yaml
# crash-at-peak.yaml
market: {merchants: 5_000, products_per_merchant: 20}
populations:
  shoppers: {devices: 500_000, patience: 30s, deadline: 30s}
streams:
  checkouts: {mix: checkout, rate: 70%}
faults:
  - {id: gateways, kind: crash, target: {tier: gateway}, at: 5s, for: 4s}
  - {id: leaders, kind: crash, target: {tier: store, role: leader}, at: 65s, for: 4s}
  - {id: everything, kind: crash, target: {tier: [gateway, pricing, ledger, store]}, at: 125s, for: 4s}
thresholds:
  - {metric: recovery_s, during: gateways, max: 2}
  - {metric: recovery_s, during: leaders, max: 2}
  - {metric: recovery_s, during: everything, max: 5}
```

```yaml
# shard-down-polled.yaml; 5835c905 needs the last line left out
market: {merchants: 5_000, products_per_merchant: 20}
populations:
  app: {devices: 200_000, patience: 30s, deadline: 30s}
  banks: {devices: 100_000, patience: 30s, deadline: 2s, foreign: {retry_after: [1s, 1s, 1s, 1s, 1s], polls_unknown: true}}
streams:
  app: {population: app, mix: checkout, rate: 20%}
  banks: {population: banks, mix: {checkout: 1, balance: 2, orders: 1}, rate: 10%}
faults:
  - {id: outage, kind: freeze, target: {tier: store, group: 1}, at: 5s, for: 120s}
duration: 175s
thresholds:
  - {metric: recovery_s, max: 5}
  - {metric: good_share, from: 140s, min: 0.999}
  - {metric: good_share, group: 0, kind: checkout, during: outage, min: 0.999}
```

```sh
./tallowpay drill crash-at-peak.yaml --topology small --capacity 316264 --out out/crash
./tallowpay drill shard-down-polled.yaml --topology small --capacity 282246 --out out/shard

{ sed '/^faults:/,$d; s/70%/1%/' crash-at-peak.yaml; printf 'warm_up: 2s\nduration: 2s\n'; } >search.yaml
for i in 0 1 2 3; do
  BASE_PORT=$((14000 + i * 500)) taskset -c $((i * 8))-$((i * 8 + 7)) \
    ./tallowpay drill search.yaml --topology small --out out/search-$i 2>&1 | grep 'capacity is' &
done; wait
```
