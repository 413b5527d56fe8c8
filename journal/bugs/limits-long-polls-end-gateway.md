# Long polls within their limits ended a gateway

**Found by** a model-run outside test of the limits of 0.6.0.

**How it showed.** After a pause, 10,000 polls were due a page of 105 KB each. The gateway ran out of heap, and none was answered.

**Cause.** All readers of a page were ended in one turn, each with a copy of its own. The limit on unread answers was looked at only as the turn ended, and dropped one connection.

**Fix.** `PageHandout` gives out a 1,024th of the heap every 10 ms, and pages take turns. The pages that are being read or handed out, and the polls themselves, are bounded by the heap. Any long answer is sent and counted at once, and a dropped connection gives its answers back at once. `LongAnswers` bounds those on their way between loops.

**Test.** `KeptBytesTest.longAnswersOfOneTurnStayWithinTheLimitAllAlong` failed before. `EventWaitsTest` has the pace. In the script every poll that waited now gets its page, in three rounds.

**Cost.** A gigabyte of pages takes over ten seconds to hand out. Pages of up to 1 KiB are not paced. A gateway of under 160 MiB takes fewer than 10,000 polls.

**What was not chosen.** One body for all readers of a page would not have helped readers with different limits or cursors. Only dropping connections would have saved the gateway, and lost the polls.
