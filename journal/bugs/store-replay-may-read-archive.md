# A replay was suspected of reading the archive

**Not shown,** so it is not a known issue.

**Suspected,** from reading. `Past.recalled` searches sealed history on the applying thread if a command has no search of its leader's, or one that ends before the oldest segment in memory. A replay after a restart, just after a seal, might come there. That search can fetch from the archive, whose outage would then stall or end the replica.

**Tried.** A throwaway simulation on one state machine mixed checkouts, replays, refunds, seals, stops and crashes, applied each command some time after it was prepared, and counted the searches made while applying. It had no archive.

| Commands were prepared | Applied | Searches |
|---|---|---|
| as by a leader: after a restart, only once the log was applied (30 seeds, 302 stops, 276 crashes) | 3,664 | 0 |
| also by a restarted state that was behind its log (10 seeds) | 1,303 | 336 |
| by a closed state | 1 | 1 |

A flush saves the sealed segments that later commands may need, so a replay has them. `FetchTest.aCommandThatFollowsASealNeedsNoHistoryEvenAfterARestart` guards that.

**What is left.** The last two rows show that the fallback is reached if a leader's state closes or goes back while it takes writes. No way to that was found: `Intake` opens only once the term's opening is applied, and `Repair` reopens only a follower's state. A snapshot that is installed after its replica has become the leader was not examined.

**Later.** A closed state now prepares nothing, so its leader refuses the write. A snapshot that a leader installs can still make it log a search that ends too early. Every replica then searches for that command itself, and comes to the same result, since the log alone decides when that happens.
