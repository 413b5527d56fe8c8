# A search for capacity that one hiccup cannot halve

**Problem.** Two measurements on one machine differed by up to 58%, and every rate in a drill is a share of that figure. The trials' logs showed why.
From about half of the rate that `small` can carry, a 10 s trial is a lottery: one pause of 100 ms breaks its p99. The search stepped down after each
miss by 7%, then 10%, 14%, 17% and 20%, and never went up again. Five unlucky trials turned 69,800 a second into 33,800.

| Option | What came of it |
|---|---|
| Steps of 4%, and a trial ends as soon as it is lost | Kept. A miss mostly shows within 3 s, which pays for the extra trials. |
| Start those steps from a bracket of 1 s trials that were held | Built, in "Step down gently in the search for capacity", and worse than before: 30,900 and 30,100 against 34,500 and 46,200. Two slow short trials capped the search, and it had warmed the nodes at half of their limit. |
| **Start from where requests begin to be refused** | Kept. One hiccup hardly moves that rate. |
| Report the rate at which half of many trials are held | Steadier, but several times slower, and not a rate that any one trial held. Not built. |

`./tallowpay capacity --topology small`, the old search and the new in turn on the same build and the same 8 cores of a 32-core AMD EPYC, whose other
cores and disk were busy:

| Pair | Old, a second | Search took | New, a second | Search took |
|---|--:|--:|--:|--:|
| 1 | 37,100 | 134 s | 43,400 | 107 s |
| 2 | 7,100 | 113 s | 600 | 197 s |
| 3 | 40,600 | 135 s | 39,900 | 133 s |

On an earlier build the new search gave 48,600 and 43,800.

In the second pair, pauses of 100 to 400 ms came at every rate, down to a few thousand a second. Their cause was not traced. Both searches reported what
the machine then held, and no search can make that repeatable. Leaving that pair out, the new one is no lower and no slower, and its two pairs of runs
lie 8% and 10% apart. But the old one's lay 9% apart here, so these runs are too few to show that it is steadier. What `CapacitySearchTest` shows is that
four unlucky trials now cost 15%, where they cost 40%.

More trials near the limit also give luck more chances, so the figure leans high. A drill at 85% of it is the harder for that.

## Walking up again

Three runs of 0.3.0 on one quiet machine gave 142,000, 155,000 and 56,000. Both the cluster and the search stumbled, but only the search made it last. The logs of those runs were not kept, so this rests on
the code and on later runs. A cluster is slow for a while after a preload or an overloaded trial: in the first two trials, at 2,000 and 4,000 a second, p99 is 48 to 77 ms and about nine cores are busy, probably compiling. The search
only ever stepped down, and after four slow short trials it started from 60% or less. So whatever spell it met became its answer.

| Option | What came of it |
|---|---|
| Rest until the nodes are idle before each trial | Not built. Gateways take a silence for an outage, and a real cluster gets no rest. |
| The median of three searches | Not built: three times as slow. |
| **Down until a rate is held, then up until two fresh misses** | Kept. The rule about 60% went. In `CapacitySearchTest`, ten slow trials in a row at any point now cost under 6%. |

`compact` on a quiet 32-core AMD EPYC (24 cores for the nodes, 8 for the generator), 2 million shoppers and 1 million products, without the start-up cache, stopped before the final read:

| Run | Held, a second | p99 | CPU-us a checkout | Start, preload and search |
|---|--:|--:|--:|--:|
| 1 | 278,900 | 35 ms | 66 | 133 s |
| 2 | 296,000 | 33 ms | 65 | 121 s |
| 3 | 317,500 | 40 ms | 61 | 118 s |

The highest is 14% above the lowest, which is barely within the 15% that was wanted. What remains is the cluster's: from 290,000 to 350,000 nearly every request is answered, and p99 falls on either side of 50 ms.
The walk up gained one step in the first run and none in the others, so these runs met no long spell and do not test that part. The store and the gateway are also not those of 0.3.0.
On 12 cores of a machine that others kept busy, with the store of 0.3.0, one search held only 13,300 of the 20,000 or more that it could carry. No search can mend that.

`compact`'s layout was not chosen anew. At capacity its nodes use about 19 of their 24 cores, so no one tier leaves the others idle.

**A low result still made a drill easy.** Three drills ran side by side on a virtual machine whose host withheld about a tenth of its CPU time. On 5 cores the search held only 14,900 a second, and `overload` passed by serving all of its
44,000. So a drill's 100% is now at least 0.6 of the most that any trial served. In the quiet runs above, 0.79 to 0.82 of that was held, so the floor does not touch them. It has a unit test, and no drill has yet met it.

## The search measured the ceiling

The first searches on the new admission core (f26aa94e, 32 quiet cores) ended at **25,700, 25,100 and 25,600** a second, beside 5835c905's 233,000, 287,000 and 288,000. Every request was answered and no thread was over 60% busy,
but p99 rose from 20 ms to 200 between 25,000 and 31,000. That is a pacer's shape. Between trials the load fell to a trickle, which was enough for the old core. The new one takes a fall of two thirds for a silence, so each trial renewed the ceiling.

| Change | Result |
|---|---|
| **Half of a trial's load goes on until the next** | Four searches of six climbed freely. Two stayed near 25,000 for over a minute, and then climbed. |
| **A rest of 8 s after the prices are set** | For those two. [The final runs](final-runs-0.5.0.md#capacity) have it. |
| Pricing under `-Xint`, so that the system test's search stays small | It took 354 s on three busy cores. The test now gives `--up-to`. |

The end of the price import is also a fall of two thirds. Its flow is then under the ceiling, and so does not learn its new rate, and the silence lasts up to 90 s. Meanwhile any dip puts payments under the ceiling too.
`EndedImportTest` shows that in simulation. We did not read the gateways' metrics in the real runs, so there it is an inference.

**These change the measure, and not the product.** The product [was mended later](bugs/dip-starts-ceiling.md). Each build is searched by its own harness, so 5835c905 has the trickle, and a chance to catch up between trials that this build lacks.
