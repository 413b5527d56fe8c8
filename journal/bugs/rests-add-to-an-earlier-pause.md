# After one short pause, no later rest was excused

**Found by** a model-run measurement of scripts that rest and then hurry, in which 9305d1e7 refused 7,279 of 32,222 fresh keys.

**How it showed.** On 1120b0c4, rests of 1.5 to 4 s by themselves cost 8 or 70 callers nothing. But 4 s after a pause of 0.5 s, three such rests of 200 callers brought 2,558 refusals in 5,400 requests, on connections that stayed up.

**Cause.** The short pause ended before any probe, and left 150 requests missing. `MissingRequests` excused a rest only if nothing had been missing 2 s before. So each rest added to them, though its callers answered, and renewed the ceiling.

**Fix.** An excuse now goes back to what was missing when the traffic was last as usual.

**Test.** `DipTest.aRestAddsNothingToWhatAnEarlierPauseLeftMissing` failed without it. On real processes, the 2,558 refusals became 148, which the short pause had left out. Another case of `DipTest` shows that a rest does not erase a cut.

**Still open.** The short pause itself is not excused. TCP's keep-alive cannot probe within a second, so under HTTP/1.1 a pause of up to about 1.4 s looks like a cut of that length.
A surge after it loses up to as many requests as the pause left out.

**Since then** [dated requests](../dated-requests.md) lose nothing to such a pause (`DipTest.soItIsAfterAShortPause`). For undated ones it is a limit of the bound.
