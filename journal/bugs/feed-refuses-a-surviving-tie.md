# A cursor was refused though both its last events survived

**Found by** the feed's simulation, whose judge excused it.

**How it showed.** A reader got two merchants' sales of one millisecond, and the shard then lost later entries, with no sale among them. The cursor got 400. The new simulation of a removal found a second way, with no tie: the same loss, and then any slot's arrival.

**Cause.** The cursor's stamp was of the reading. Once that was lost, the latest event had to vouch for all others, which it cannot do in a tie or after a move.

**Fix.** A replica remembers the last entry that posted an event in each slot (`LastPostings`), and the stamp is of the latest among the reader's slots. It is no replicated state: after a start it begins with the entry at which the state was opened.

| `FeedSimulation`, 89 seeds of 60 steps | 400s | Of those, needless |
|---|--:|--:|
| Before | 70 | 48 |
| After | 60 | 40 |

Those runs aim their losses at moves, and [the rest stays](../feed.md#needless-400s).

**Test.** `FeedTest.aCursorFromLostHistoryGoesOnIfBothEventsOfItsLastMillisecondSurvive`, which was expected to fail.

**Cost.** A sale writes 16 bytes into an array of 64 KiB. A reader who goes on from lost history gets the events of its last millisecond again.
