# One call that hung ended a group's marks

**Found by** a model-run reading, among [the leads](../last-checks.md) that nobody had followed.

**How it showed.** In a test, the write of one mark to a folder never returned, though the next would have. That leader wrote no further mark, so the archive would not have shown a later rollback of all machines. By reading, the continuous backup's threads and the archiver stop in the same way. It was not shown on a real share.

**Cause.** A bucket's calls have a time limit. A folder's ended only when the archive was moved.

**Fix.** A replica waits 30 s for a call to a folder, and a second more for each 64 KiB that it moves. The call then fails as if the archive were down, and its caller tries again as ever. Each overdue call that still hangs adds 30 s, so one caller leaves about 76 threads in a day of silence. Commands wait as before.

Letting only the marks pass a hung write was the first idea. It would have left the other three callers. Our first limit ignored the size, and by calculation a large upload to a slow share would then never have ended.

**Test.** `AbandonableCallsTest.aMarkWhoseWriteHangsDoesNotHoldBackTheNext`.

**Cost.** A share that stalls for over 30 s now gets its calls twice.
