# A stall found closes in their line, and they were refused late

**Found by** reading, after [the outside audit's late refusals](load-audit-stalls-break-promises.md).

**Cause.** A close could wait a second for the spare, whatever its deadline. Once a stall began it could be neither served nor refused in time.

**The fix was undone.** It sent or refused a close within 40 ms, like any other retry, unless the line was empty. `ClosingTest` held, at 1,200 checkouts a second.
A model-run outside check then ran its 4 s stall at 300 a second, where a gateway earns less than one close in 40 ms. The last doubt ended after 11.8 to 26.4 s, and over 15 s in 18 of 24 simulated runs. On 1120b0c4 it took at most 2.8 s.
That is worse than a late refusal. `ClosingTest.doubtEndsInTimeInLightTrafficToo` fails with that bound.

**Still open** for closes, and for two other lines. `SpareTest.aCloseThatAStallFindsInItsLineIsStillRefusedLate` and `aRequestThatAStallFindsUnderTheCeilingIsStillRefusedLate` are expected to fail.

| Line | Why it has no such bound |
|---|---|
| Marked retries that lack their ticket or patience | Tried, with 80 ms. Our own client then finished fewer checkouts than callers who ignore hints, 99.2% against 99.97% at worst, and three cases of `CoordinatedEdgeTest` failed. |
| First attempts under the ceiling | It has one [while a surge lasts](ceiling-line-refuses-late.md). But the bunch at the end of a short delay must be delayed and not refused (`CeilingTest`), and takes 0.2 s to leave. |
