# The library's edge refuses a burst after a long rest

**Found by** a model-run outside test of the servlet filter.

**How it showed.** After 40 s without calls, an `EDGE` door refused 902 of 1,000. After 5 s it refused none.

**Cause.** A lull of callers without keys is a rest unless the process stood still. But `WakefulClock` stopped beating after 10 s without calls, and could not vouch for any longer lull.

**Fix.** It beats for the two minutes in which a lull matters. That costs an idle process 50 wake-ups a second for that long.

**Test.** `DoorTest.callersWithoutKeysMayRestForAnyTime` failed for three of its six lengths.

**Still open for over fifty callers with keys.** A door sees no connections, so a cut of 40 s followed by unmarked retries gives it the same calls as a rest followed by a burst.

| Option, neither built | Why not |
|---|---|
| Let a whole window's calls pass at once, since the last window was empty | It would serve that test's 1,000. But a door cannot know that a burst will end, and would then have to refuse everything for the rest of the window: 10 s at 100 calls a second. |
| Have the adapters say whether a call came on a connection from before the lull | One surviving connection says nothing of the others, [as at the gateway](dip-starts-ceiling.md). |

**Since then** a rest of over 30 s is the new usual, and [dated calls](../dated-requests.md) may rest for any time. `DoorTest` has both. The rest is a limit of the bound.
