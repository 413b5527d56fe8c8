# The audit and the checker had been eased

**Found by** a review of the history of the tests, which listed them as T3 and T4.

| What was eased | Now |
|---|---|
| The audit sent only 20,000 settled writes of each load process again. | It sends all. |
| Its limit for the final read went from 180 to 400 s. | 180 s again, with all the replays. |
| `clerk.py` accepted a range of balances where a key had stayed in doubt. | The balance is exact again. |
| `restored.py` skipped a key that was read as open and closed later. | The restored cluster must give the closing's answer for it. The first expectation, `open`, was wrong. |
| `waiting.py` skipped deadlines that may not cover the queue. | A row of their own: 99% are served, or refused within 100 ms. The contract allows either. |
| It also skipped callers without a ticket after every gateway had restarted. | They count. That row fails, as [K28](load-K28-callers-who-obey-are-refused.md) says. |
| The checker expected records only of the nodes that the cluster had at the end. | It expects one of every node that the cluster had before any `apply`, and keeps their logs. |
| A slow close was unproven in a void run. | It fails the run, as it first did. |
| A later fault could put off the 10 s of proof for as long as it liked. | They must begin within 15 s. If only a later fault stands in the way, `recovery` is `not_run` and the run is void. |

The last was never stricter than this. No system can prove its recovery in `flapping-link`, whose six faults leave no 10 s between them, so it is void at best.
Moving its second three by 5 s would let it pass. An independent check called that weaker, and it was taken back.

That check also found the row of `waiting.py` weaker than the first, which required 99% of all deadlines over 11 s to be served. That rule is now [a script that is expected to fail](load-long-deadlines-refused.md).

**Tests.** Three cases of `TimedRunTest` failed before the change: a node that came and went, a proof that is put off, and a slow close in a void run.

**Cost.** A scenario whose faults follow each other for over 15 s, each with a dip, can no longer pass. It is void.
