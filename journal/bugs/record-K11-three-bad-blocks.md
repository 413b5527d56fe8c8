# One bad block in each replica stopped the shard

**Found.** A known limit, which a model-run outside test reproduced: one flipped bit in each replica's journal, each at another place. No checkout was served again.

**Cause.** A replica gave up its whole state for one bad frame, and would neither use it nor send it. We had ruled out repair by block because the table files differ. The journals do not.

**Fix.**

- A damaged state works on. It only asks not to lead.
- One that meets the damage in the middle of its work is torn. It hands over, goes back to its last flush, and applies the log again. Another replica's bad block is elsewhere, so that one can answer.
- Damaged replicas send snapshots, and ask the leader and the other follower in turn. The receiver replaces the bad frames of the journal with its own, provided that every frame which both have whole is equal.
  The journals of replicas that left format 1 at different entries are not. Once one replica is sound, the others copy it.
- The log is kept during such a fetch, so the snapshot need not be as new as the state that it replaces. Its index is read from the snapshot itself, and no longer taken from the sender.

**Tests.** `RepairTest`, whose cases were seen to fail on the old code, and `StateFilesTest.aJournalIsMended…`. The script serves 30 of 30, and all three end sound.

**Still open.** Tables and runs differ between replicas, so they are not mended. If all three replicas have a bad block in one of those, they serve on, each as far as it can, but stay damaged.
`harness/finds/store-three-bad-tables-cut-log` shows that: 10 of 10 checkouts were served, and no replica was repaired.
If no state opens, the shard stops. Rebuilding runs from the journal was not tried. A state is [now built from a log that is still whole](store-three-bad-tables.md).

**Cost.** A damaged leader may serve for the half second before it hands over. Every read is checked, so that gives no wrong answer.
