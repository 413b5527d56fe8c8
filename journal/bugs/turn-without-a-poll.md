# A request seemed newer than it was

**Found by** `IoThreadsTest.aRequestDoesNotGrowYoungerByMoving`, which failed once on busy cores.

**How it showed.** A request was dated later than the moment at which it had been sent. Its deadline counts from that date, so work could start after its caller had given up.

**Cause.** Not the move between threads, as the test's name suggests. Input is dated by the start of the loop's previous turn, on the belief that every turn looks at the sockets. But `EpollIoHandler.run` in Netty 4.2.21
asks twice whether it may wait. If a task or a timer comes between the two, it calls no `epoll_wait` at all. The error is the length of the turn before: under a millisecond as seen, and a whole pause if one falls there. Links
between nodes run on the same loop.

**Fix.** `KeptInEpoll.run` looks again, without waiting, if a run that meant to wait ends with no event and a task pending.

**Test.** `KeptInEpollTest` puts a task in that gap, and failed before. `IoThreadsTest` is unchanged. Its loop was also run against 16 gateways on 4 cores, half of which moved their connections:

| | Requests | Dated too late |
|---|--:|---|
| Before | 723,766 | 3, by 0.3 to 0.5 ms; two at gateways that never move a connection |
| After | 1,995,828 | 0 |

**Cost.** At most one more `epoll_wait` when a task or a timer wakes an idle loop.

On 4 cores of a busy machine, with a capacity of 14,000 given, `ledger-stall` and `lockstep` passed once each before and after. They took 298 and 330 CPU-µs a request before, and 327 and 342 after; single runs
there cannot tell that from chance. Thirty seconds of `overload` failed on both builds, with 23,700 good answers a second before and 41,100 after, which shows the noise.
