# Young traffic gets no ceiling

**How it showed.** In the scenario of `AbortedDrillTest`, a gateway freezes 8 s after stock callers begin to come. Two of four runs reached 2.3 to 2.5x. With 8 s more of warm-up, one reached 1.116. That test then accepted a broken verdict. [Another cause](woken-gateway-starts-no-ceiling.md) was found later.

**Cause.** A ceiling needs a steady rate. `Baseline` takes the lowest of its last five values for that, and they begin as 0.
In simulation, with a climb to 2,000 a second that took 1 to 6 s, a surge passed whole after a freeze at 6 s or sooner. From 7 s on it stayed under 1.1x.

**Fixed where a gateway freezes or dies.** That is no rest of the callers, so their latest rate is then presumed steady, if it is over 250 a second.
With traffic that was 2, 3.5 and 5 s old, the worst second fell from 2.5x to under 1.2x (`CeilingTest`).

**Still open for a cut of the callers' link, and for lighter traffic.** A cut looks like the end of a batch. `CeilingTest.aCutOfYoungTrafficStillPassesForTheEndOfABatch` is expected to fail.

**Considered, and not built.** Deleting the steady rate would cover both, and a rule would go. But a short batch behind a proxy would then set the ceiling for the next, on a healthy cluster.
And without the 250, a few calls just before a gateway dies would hold a script to that rate for a minute.
