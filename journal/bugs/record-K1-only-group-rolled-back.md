# The rollback of a cluster's only group was not noticed

**Found by** the developer who fixed [the rollback of one group of several](record-K1-rollback-never-noticed.md).

**How it showed.** With its disks put back to an old copy, a cluster of one group served from the old data, and a paid key was `open`. So did groups that went back together, or by less than half a second.

**Cause.** Only other groups bore witness to a group's history, and only after a delay.

## Fix

Each replica keeps a **watermark** in the cluster's folder: the index and term of the last entry with a caller's write. The apply thread overwrites it before the answers leave, so there is no window.
Inquiries and reports carry it, so one surviving file is enough. A leader whose lineage went on without that entry treats the group as one that has lost history.

- **Only callers' writes raise it,** and none under a known loss. Otherwise the elections and comparisons of the rolled-back group would make its newest data look old when that is put back.
- **A replica that starts passes the watermark's term** (`ForgottenTerms`). Then index and term are enough, since no forgotten term is held again. It also deposes a leader that slept through the lost terms.
- **`accept-loss` needs no record of its own:** its entry is a write of a later term, and so the new watermark.
- **A leader that slept** while both followers started must stand again even if their watermarks went back too, and then has to compare. Its followers see that, not the leader: what it reads on waking may be from before.

Rejected on paper: a synced file, which doubles the syncs of a write; a file written on a timer, which leaves the last writes out; a verdict in the replicated state, which would be a new format.

**Test.** `WatermarkTest`; `ProbationTest.aLeaderThatSlept...`, in one process only; `RolledBackShardTest`; this script and `record-K1-last-writes-rolled-back`.
The two older K1 scripts now put the watermarks back too, so that they still test the other groups as witnesses. `ForeignFolderTest`'s second life and the build `broken-ack-before-sync` need a rollback that goes unnoticed, and so lose theirs. The gauge `history_lost` moved from the state to the replica, and `LostHistoryTest` reads the state's status in its place.
An independent check found two gaps that this left: a gauge stuck at 1 passed, and the watermark hid a broken witness of the payees' rollback. `RolledBackShardTest` now puts the payees' watermarks back too, and reads the gauge before a witnessed loss, during it and after `accept-loss`.

**Cost.** One unsynced write of 28 bytes for each batch of applied entries; its effect on capacity was not measured. A stall of the cluster folder's disk now holds up applying. Data folders that are put back on purpose need `accept-loss`.
The file is the one thing that a store node writes outside its `data_dir`, and it runs without it.

[What is left](record-K1-whole-hosts-rolled-back.md).
