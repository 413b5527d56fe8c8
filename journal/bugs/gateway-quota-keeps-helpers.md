# Under a quota of one core, a gateway keeps its helpers

**Found by** a [review of the tests](tests-made-strict.md), which put a deleted case back.

**How it showed.** At a load of exactly one core, with nothing shed, `Spreading` has the connections on helpers for nine periods in ten. The old case allowed 10 to 25 in 1,000. Helpers that share one core are all cost. It was not measured on a real gateway.

**Cause.** The [growing rests](../full-gateway.md) are gone, so a loop that is full spreads again in the period after it has gathered. The count of allowed cores sees an affinity mask, but no quota.

**Still open.** No fix was tried. `SpreadingTest.underAQuotaOfOneCoreTheyAreStillUsedThoughNothingIsShed` is expected to fail.
