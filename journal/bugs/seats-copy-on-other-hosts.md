# A copy that ran on other hosts was taken for the original

**Found by** the developer of [the check for copies](seats-folder-takes-map-of-its-copy.md), as what it leaves.

**How it showed.** The cluster is stopped. A copy of the store host's folder is started on that host, with the same ports. The gateway's host starts its original folder, and serves from the copy.
The copy is thrown away and the original started. `up` exited 0, and the 20 keys that the copy had confirmed were `open`.

**What was guessed wrongly.** It was held to be unfixable, since these are the steps of moving a folder to a larger disk (the script's `--control`), and no rule can refuse the one copy and allow the other.
That is true of the copy's start. But the wrong answer comes at the original's start, and by then the two runs differ: the ledger's folder has served writes that the store lacks.

**Cause.** A caller [bears witness](record-K1-whole-hosts-rolled-back.md) only until it restarts.

**Fix.** Ledgers and pricing nodes save what they recollect in `seats/`, each second and when they stop (`KeptRecollections`). The original then reports `history_lost`, and the operator can put the copy back, restore, or accept the loss.
A record in the machine's state directory was dropped unbuilt: it would also stop the original after an honest rehearsal on a copy of all hosts.

**Test.** `StoreHostTest.aLedgersFolderBearsWitnessToWhatACopyOfTheStoresHasConfirmed`, which failed before, and the script, which is unchanged.

**Cost.** One unsynced write a second for each caller and each busy group that has no replica on its machine, and a sync at each stop. Neither was measured.

A caller that was stopped all through a loss and its acceptance now comes back as a late witness, as a paused one does.

**Limits.** Nothing brings back data whose only replicas were deleted. A caller that is killed forgets its last second. If copies ran on all hosts, no original folder has changed, which is [the rollback without a witness](record-K1-whole-hosts-rolled-back.md).
