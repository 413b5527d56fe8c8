# An outage of the archive stops readers with old cursors

**Found by** a model-run check of [the cursors' digests](core-lost-history-breaks-cursors.md), which caused it.

**How it shows.** With `keep_local_mib: 0` and the archive away, 5 of 5 polls got 503, though a new order waited. The same cursor without its digest got that order. By default the cursor's event must be about five million checkouts old.

**Cause.** Checking a cursor reads its event.

**Open.** Skipping the check would bring back the wrong answer, which is worse. Keeping each owner's last archived digest on disk was not tried.

**Test.** [The script](../../harness/finds/archive-outage-stops-old-cursors/run), which is expected to fail.
