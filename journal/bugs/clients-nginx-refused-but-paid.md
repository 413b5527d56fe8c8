# Behind nginx, paid checkouts were answered `refused`

**Found.** A model-run outside test paused the store and killed one of two gateways behind `ops/nginx.conf`. About a dozen checkouts a run, each sent once, were
answered `Outcome: refused` and were paid.

**Cause.** nginx resent what the dead gateway had already passed on. The second gateway refused its own copy, and that header went out unchanged.

**Fix.** A `map` turns `refused` into `unknown` if an earlier try sent any byte. A try that could not connect sent none, so such a refusal stays one.

Not resending at all was considered. nginx has no such setting for `PUT` and `DELETE`, and the Java client ends a call at an answer without a ticket, so each
death of a gateway would lose checkouts.

**Test.** `BalancerRulesTest.aRefusalIsUnknownExactlyIfAnEarlierCopyReachedAGateway`. Seen to fail on the old code.

**Cost.** Some true refusals are now `unknown`, and keep their status, which can be a 4xx.
