# Newest data that is put back is still overwritten if the watermarks went back too

**Found by** an independent tester, trying to break [the fix](store-newest-data-put-back-is-overwritten.md).

**How it showed.** Two hosts went back to old copies with their watermarks, beside a third replica that was behind. When their newest data was put back, the third cut ten paid keys from it. 3 of 3 runs.

**Cause.** `Raft.recallCommitted` has only the watermark to tell it that those entries were committed.

**Still open.** No further fix has been tried. Emptying the third replica first avoids it; the manual says so, and the message of `up` does not. `harness/finds/store-put-back-still-overwritten/run` shows it.
