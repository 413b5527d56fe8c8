# A stall found closes in their line, and they were refused late

**Found by** reading, after [the outside audit's late refusals](load-audit-stalls-break-promises.md).

**Cause.** A close could wait a second for the spare, whatever its deadline. Once a stall began it could be neither served nor refused in time.

**Fix.** A close that could not outlast a stall is sent or refused within 40 ms, like any other retry. One that finds the line empty may wait longer, or none could where credit is slow.

**Test.** `SpareTest.aStallFindsNoCloseThatItWouldRefuseLate`, which was the expected failure.

**Cost.** More of a burst of closes are refused with a slot. With a bound of 80 ms, the last doubt in `ClosingTest` ended up to 1.4 s later. Its limits hold with 40 ms.
On real processes and busy cores, `edge-pause-makes-refused-closes-urgent` ended its last doubt after 2.7 and 7.7 s, against 1.9 s in one run of 1120b0c4.

**Still open** for two other lines. `SpareTest.aRequestThatAStallFindsUnderTheCeilingIsStillRefusedLate` is expected to fail.

| Line | Why it has no such bound |
|---|---|
| Marked retries that lack their ticket or patience | Tried, with 80 ms. Our own client then finished fewer checkouts than callers who ignore hints, 99.2% against 99.97% at worst, and three cases of `CoordinatedEdgeTest` failed. |
| First attempts under the ceiling | Not tried. The bunch at the end of a short delay must be delayed and not refused (`CeilingTest`), and takes 0.2 s to leave. |
