# A dead gateway kept the ceiling on for 73 s

**Found by** a model-run outside test of the clients.

**How it showed.** Three gateways served 100 checkouts a second, busy feeds and 3,000 idle long polls. One was killed and left dead. The ceiling on reads was still on 70 s later, where the manual says 13 s. Reads took about a second, and feeds with pages of 7 fell 36 s behind.

**Cause.** An unheard gateway counts as a silence at every tick until it is forgotten, after a minute. The 13 s began only then. And the ceiling did not end early, since a long poll that is cut off or held is never made up for.

**Fix.** A marked first attempt that went to a lost gateway can come only when that gateway does. So `Population` lifts the marked callers' ceiling 13 s after the last sign other than mere absence (`Fleet.unsettled`): a gateway that goes, returns, stops or has no callers, or a fall of the traffic. The count of missing requests and the usual rate are kept, so the next such sign brings back the same ceiling. A graceful stop for good had the same fault, and is mended too.

In the same run the ceiling was off at 14 s, and the queue empty at 26 s. Feeds fell at most 20 s behind. In simulation, 38 cases of a wake, a restart or a later cut had the same worst second as before, within 0.02x. They showed [another bug](cut-beside-lost-gateway-passes-bound.md).

**Not built.** Forgetting the gateway after 13 s would also forget the usual rate, and what is missing when it returns.

**Cost.** A proxy that holds marked requests for a lost gateway for over 13 s, and then hands them to the others with a fresh deadline, meets no ceiling. `ops/nginx.conf` passes on the time spent. In the run, 28 of 10,000 idle polls ended with 429, and none had before; about 600 got no answer in both.

**Still open.**

- Callers without `Attempt` can keep their ceiling for 90 s. Their retries may come to any gateway, whenever they give up on the lost one, so lifting it would risk the bound.
- Behind nginx, with 200 idle polls, the ledger was frozen for 4 s, and a gateway was killed meanwhile and restarted. Half a minute later, events were 15 s late before this fix and 21 s with it, in one run each. With pages of 7, feeds had fallen over a minute behind. The cause is not known, and no test shows it.

**Tests.** `LostGatewayTest.growthPassesFourteenSecondsLater` failed before the fix. The tests of a restart and of a later cut fail if the ceiling is not brought back. `growthWithoutMarksIsStillHeldAMinuteLater` is expected to fail.
