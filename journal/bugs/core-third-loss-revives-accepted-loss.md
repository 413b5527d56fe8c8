# A second `accept-loss` put the term ahead of the clock

**Found by** a reading of [the leap](core-late-witness-revives-accepted-loss.md), and then run on real processes.

**How it showed.** A group went back to one copy three times in under a minute, and each loss was accepted. A pricing node was paused during the third. When it returned, the group stopped with `history_lost`. No answer was wrong.

**Cause.** A leap goes 2^20 terms on, or to the clock's milliseconds if that is more. The second one so ended 17 minutes ahead of the clock. The third loss took both with it, and its leap to the clock fell short of what the paused node remembered.

**Fix.** The clock counts in microseconds. A leap is then about a second, which is less than the command takes.

Rejected on paper: a shorter leap. Its length is also what covers a wrong clock, and what tells the next leader that the leap has been made.

**Tests.** `WatermarkTest.aCallerThatMissedTheLossOfTwoAcceptancesStopsNothing` and [the script](../../harness/finds/core-third-loss-revives-accepted-loss/run) failed before.

**Cost.** After an accepted loss, terms have 16 digits and not 13, which is two more bytes wherever one is sent. The gauge of the term, a double, stays exact until the year 2255.
