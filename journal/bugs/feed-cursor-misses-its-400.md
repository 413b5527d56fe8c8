# A feed's cursor missed its 400

**Found by** a model-run reading of the project's own caveats.

**How it showed.** It lay unused through a loss and the group's removal, or through a move and `--give-up`. Or its latest event was posted again in the same millisecond, and passed for the lost one.

**Cause.** Only a group's log could show a loss, and only to a cursor that had been read there.

**Fix.** [Slots store their losses, and strands remember which they have passed.](../losses.md#cursors) A restore [needed another record](feed-cursor-misses-a-restore.md).

**Tests.** `FeedTest`: two cases that were expected to fail now pass, and `aCreditThatIsPostedAgainInTheSameMillisecondDoesNotPassForTheLostOne` is new.

**Cost.** After a loss, each strand of a cursor takes 7 more bytes.
