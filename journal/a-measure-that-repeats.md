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

## Long faults

An attempt is counted apart if the fault lasted over 10 s, it was sent before the first 10 s were over, and it was refused in the last tenth of its deadline.
A refusal after 20 s of a 30 s deadline did not expire, and is still slow. A 10 s fault takes a moment to undo, so "over 10 s" is taken as over 11.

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
