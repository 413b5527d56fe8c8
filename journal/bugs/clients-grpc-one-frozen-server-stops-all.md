# With one of three servers frozen, a guarded edge refused every call

**Found by** a model-run outside test of the gRPC adapter.

**How it showed.** An edge called three servers in turn, 400 times a second with deadlines of 10 s. With one frozen, goodput went from 267 a second to 153, 0 and 38, each 18 s.

**Cause.** A simulation of a `Door` and a `Route` refuses in the same seconds, and shows which does. 133 calls a second hang, and fill the calm limit of 1,024 in 7.7 s. The limit grew only on an answer that followed a refusal, and once hanging calls held every place, no answer came.
The first time, that looked like a stall, whose end wrote them off, for the price of 60 answers. The second time, the first lot were timing out. A handler that ends is a sign of life to the door, so it sent no probe, and stayed full until the second lot began to time out.

**Fix.** `QueueDelayLimit` allowed only for the work that its answers account for. The gate now tells it what is in flight, and in a window with no queue it also leaves room for twice the rest. In a stall no window ends, and the rule for a queue is as it was.

**Wrong guess.** That the limit grew, and then decayed to below what was in flight. Here it was full at 1,024, with no answer to make it grow.

**Test.** `FrozenServerTest`, in which six of seven cases failed before, and [the script](../../harness/finds/clients-grpc-one-frozen-server-stops-all/run). It now has 266 to 268 answers in every second after the freeze.

**Cost.** All of the frozen server's share now waits out its deadline, and holds memory meanwhile: 1,333 calls here, where the door counted at most 1,024. No false stall writes them off any more, so the closure below tends to last the whole deadline.

## Still open

If a real queue cuts the door's limit meanwhile, the hanging calls fill what is left. This was seen only in simulation, with answers that slow steadily for 1 to 4 s, starting at 18 different times. The table counts refusals in 60 s.

| Answers slow to | No frozen server, before the fix | Before | After |
|---|---|---|---|
| 200 ms in 1 s | 0 to 35 | 2,052 to 10,669 | 0 to 4,004 |
| 500 ms in 2 s | 295 to 527 | 2,293 to 16,484 | 410 to 6,504 |
| 300 ms in 4 s | 641 to 782 | 2,693 to 17,546 | 3,841 to 17,546 |

About 3,900 is a door that is closed for one deadline. At some starting times that is more than before. In the worst case, the same before and after, the door still refused nine calls in ten after 100 s. By reading, the limit is then so low that each false stall comes before a window has ended, and `resume` discards that window.

Two cures were considered and not built, since each changes what a real overload or stall does. A cut could spare the hanging calls, but a growing queue looks just like them. A handler that ends at its deadline could cease to be a sign of life, but an overload in which calls expire would then pass for a stall.
`FrozenServerTest` has both cases, as expected failures.

## A model-run check of the fix

On real processes, one run each, a drill with a frozen ledger and a frozen group reached 1.169x against the parent's 1.167x, and recovered as fast. Behind the servlet and HTTP adapters, with a third of the calls hanging, errors fell from 223 to none.

In simulation, with five seeds each, stalls and overloads without hanging calls were handled as before. With them there are further costs:

| Case | Parent | Fix |
|---|--:|--:|
| Calls held at 4,000 a second with deadlines of 10 s, if 90% hang | 9,300 | 36,100 |
| The same, if 99% hang | 3,300 | 38,700 |
| The queue in a sixfold surge beside a frozen server | 100 to 130 ms | 870 ms |
| Calls admitted into a stall beside long polls | 1x | 2 to 3x |

So only the rate and the deadline bound the calls that hang. The fix was kept, since the outage that it ends needs no overload.
