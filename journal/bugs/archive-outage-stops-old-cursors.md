# An outage of the archive stops readers with old cursors

**Found by** a model-run check of [the cursors' digests](core-lost-history-breaks-cursors.md), which caused it.

**How it shows.** With `keep_local_mib: 0` and the archive away, 5 of 5 polls got 503, though a new order waited. The same cursor without its digest got that order. By default the cursor's event must be about five million checkouts old.

**Cause.** Checking a cursor reads its event.

**Fix.** If a cursor's event is archived and the next one is not, the event is its owner's last in a block. So for each such entry the index now keeps a hash of its owner, sequence and digest. A cursor that matches it needs no archive.
Any other cursor is compared with its event as before, so one from a lost history gets 503 during the outage and 400 after it. A wrong one matches with a chance of 2^-40 for each item of that block.

The items lie in the index of credits, where an item that nobody asks for does no harm. Earlier releases keep, merge and move them like the rest, so the format stays 5.

| Rejected on paper | Why |
|---|---|
| Skip the check while the archive is down | The reader would move on to a good cursor, and never hear of the loss. |
| Keep the digest in the account | The next event replaces it, and earlier releases read an unknown field there as the sequence. |
| Keep it in the spare half of the page's item | Those values are stored as distances, so it would take about 9 bytes. |

**Cost.** `HistoryBenchmark` with 2 million checkouts and 100,000 shoppers, two runs each on busy cores: an archived checkout leaves 25.9 bytes, not 21.5. Sealing it takes 3.0 to 3.8 µs of CPU, not 1.6 to 1.7, on the history's own thread.
With 10 million and 500,000 shoppers it leaves 29.8, where the manual had 24. So a larger group will be a little over the goal of 30.

**Still open** for events that an earlier release sealed, since their indexes lack the item. Adding it would mean downloading the whole archive on every replica, which was not built. Such a reader is safe from its next event on.

**Tests.** `ArchivedCursorTest`, which also has the open case, and [the script](../../harness/finds/archive-outage-stops-old-cursors/run), which failed before.
