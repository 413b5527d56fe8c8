# The scrub passed a journal that had lost its end

**Found.** As a lead from reading the code. A model-run outside test then halved a leader's journal file. The leader never noticed, and no follower could be repaired from it.

**Cause.** `Frames.verify` allowed any end, since the file might be growing. That also hid a bad length in the last frame, in snapshots and backups too.

**Fix.** It requires whole frames in exactly the length that the last flush recorded. A checkpoint's files do not grow, so there it is the file's own length.

**Test.** `FramesTest`, seen to fail on the old code. Its two cases had allowed just this, and now do not.

**Cost.** None.
