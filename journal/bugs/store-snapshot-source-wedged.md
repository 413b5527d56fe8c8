# A paused leader never served a snapshot again

**Found.** A model-run outside test paused a leader for 17 s during a snapshot. The follower stayed `rejoining` for good.

**Cause.** `SnapshotSource` started its thread only if the request fitted into the queue. Two requests that came while the last thread was ending filled it.

**Fix.** Any request starts the thread if there is none. The fetcher has no such condition.

**Test.** `SnapshotTransferTest.requestsThatComeWhileATransferEndsDoNotStopTheNext`, seen to hang on the old code.

**Cost.** None.
