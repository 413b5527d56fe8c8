# `up` failed after an interrupted growth

**Found by** a model-run outside test: after `apply` was killed, `down` and `up` waited 3 minutes for the store groups to compare their histories, and exited 1.

**Cause.** `up` waited for every leader on its machine, also that of a group which was only planned. Ledgers carry the comparison, and do not know such a group.

**Fix.** It waits for the groups in force. A planned one holds no slots, and so has no history to lose.

**Test.** `ClusterFolderTest.aClusterComesUpWithAGroupThatIsOnlyPlanned`.
