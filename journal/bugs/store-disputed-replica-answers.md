# A replica went on answering when it knew that a peer differed

**Found by** a model-run reading of the manual.

**How it showed.** Two replicas had each forgotten another key, and all three reported the dispute. The leader answered all the same, though it may have been one of the two.
A replica with a majority against it did stop, as `ComparisonTest` already required.

**Cause.** It was chosen, since nothing shows who is right.

**Fix.** A replica in dispute refuses callers. The dispute lasts until a majority shares that digest or a later one of the same part, or the state is given up. It used to end when the peer fell silent. Backups and scans go on.

**Cost.** A sound leader also waits, from a wrong follower's report until the third replica's. That is as long as their scans differ, or as the third is down.

**Left.** A restart forgets the dispute until the next scan. No replica can stop before a difference is found, and two that are wrong alike outvote the third.

**Tests.** `ComparisonTest.threeThatAllDifferKeepTheirStatesAndAnswerNobody` required an answer; it now requires a refusal, and failed before the fix. `VerdictTest` has the dispute's end.

**Later.** [Disputes](../disputes.md) now outlast a restart, and the log decides them.
