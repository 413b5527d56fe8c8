# After a leader is killed late in a large move, apply gives up

**Found by** a model-run outside test.

**How it showed.** With 1.5 million prices in the moving slot, `apply` exited 1 after 75 s, with every node up. A second `apply` ended the move.

**Cause.** From the code: the copy starts again, and the target must first discard the old one. `Unloading.collect` scans the slot from its start each time, and `Growth.see` sees no progress meanwhile.

**Fix.** The source counts the receipts of all its copies, so each step of discarding shows as progress. The target goes on from the last key that it discarded, and no longer
walks over all the deleted ones at each step. That position is kept in memory only: a replica without it finds the same keys.

**Test.** `BrokenCopyTest.eachStepOfDiscardingTheOldCopyShowsAsProgress`, which failed before. The position is covered only by the tests that no row of an old copy survives.

The script's move now ends after 35 s, where `apply` had given up after 75 s. What each of the two changes gains by itself was not measured.

**Cost.** None.
