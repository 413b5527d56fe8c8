# A read of the archive that hung kept a group closed

**Found by** a model-run check of [the wait for the archive](record-late-archive-lets-keys-pay-again.md).

**How it showed.** After a cold start, listings of the archive hung for good, as on a share whose server is gone. Then the archive answered new ones. The group still took no checkout 60 s later.

**Cause.** A replica tried again only once its last try had ended. The same held for a leader that reads the archive before it adds a mark, and a mark that hung on its way held back the reads too.
Each new leader begins a read of its own, so the leadership's moves hide the bug until every replica has led and the preferred one is back, about a minute in. The first two scripts missed that, and got their payments after 21 and 24 s.

**Fix.** A read that has not ended holds back no other. Each keeps a thread, so after two minutes without an end of any, the wait between two grows by 5 s each time. It is 5 s again once a read ends, or `archive` is changed.

A limit on the reads that hang was rejected: it is the same bug, later.

**Cost.** About 210 threads on a replica after a day of silence. If the old reads never end, the archive's return is noticed within 5 s after a silence of two minutes, about 3 minutes after an hour, and 16 after a day.

The count of threads has no fixed bound, and any read that ends sets the wait back to 5 s. A write of a mark that hangs for good still holds back that replica's later marks, as it did before. Both follow from the code, and were not run.

**Tests.** `ArchivedMarksTest`, and [the script](../../harness/finds/store-hung-read-keeps-group-closed/run).
