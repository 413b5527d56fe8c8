# The archive's outage stopped a feed reader who kept up

**Found by** a model-run outside test of 0.6.0.

**How it showed.** While the archive was away, a group was added, or the leader died just after a seal. The feed then gave 503 until the archive was back.

**Cause.** Only a block told its time. A leader spared readers the old blocks from what it had learned in memory, and only if their cursors were past its last seal. A new leader or holder had to open archived blocks, merely to pass over them.

**Fix.** History notes for each segment when it ends, and a move takes that along with an archived one. The feed first passes over the blocks of segments that end before the cursor. The dates are each replica's own and decide no write, so they need no format. Segments of earlier releases are dated at the first start.

**Tests.** Three cases of `FeedWithoutArchiveTest`, each of which got 503 before.

**Cost.** Seven bytes of manifest for a segment.
