# With few descriptors, goodput stays down after a freeze

**Found by** asking `AbortedDrillTest`'s scenario for all five promises.

**How it shows.** One gateway with `ulimit -n 1024` is frozen for 4 s, 8 s after 600 callers a second begin to come. They send no `Attempt`, and dial again after each failure. Afterwards about 550 a second are served, at 200 ms each, and the drill never sees goodput return. On three cores:

| Descriptors | Warm-up | Runs | Goodput |
|---|--:|--:|---|
| 1,024 | 6 s | 2 | Not back after 25 s |
| Plenty | 6 s | 2 | Back in 1.0 and 1.7 s |
| 1,024 | 20 s | 1 | Back in 3.4 s, but at 150 ms a call to the end |

Both runs with plenty broke `recovery` for slow refusals, with a p99 of 193 and 259 ms.

**Cause.** Not traced. The flat rate and the steady wait look like the ceiling, set from [young traffic](ceiling-misses-young-traffic.md), and kept up by the retries of those whom it refuses. Why it ends at once with more descriptors is not known.

**Still open.** No fix was tried.

**Test.** [The script](../../harness/finds/load-few-descriptors-keep-goodput-down/run) fails, and its control holds.
