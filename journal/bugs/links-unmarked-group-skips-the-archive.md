# A restored group skipped the wait for its archive

**Found by** a model-run outside test of 0.6.0.

**How it showed.** A restored cluster's folder was copied before its first start. Later it went back to that copy, while the archive could not be read. It served at once, and a paid key paid again.

**Cause.** A restore makes a control group without marks, and a group without a mark was taken for one that had yet to begin. With an empty mount point there was a second cause: the restored replicas had never seen the archive's folder, so they signed the mount point, and found no mark there.

**Fix.** A group without a mark waits if it has data: a write in its log, or a state from before its log. A restore notes in each data folder that the archive had the sign of the cluster it comes from, and those replicas sign only beside that one. Signing during the restore would have been simpler, but a restore only reads the archive.

**Tests.** `MarkTest.aGroupWithDataWaitsForTheArchiveEvenWithoutAMark`, and `MountedFolderTest.aRestoredReplicaSignsOnlyBesideTheClusterThatItComesFrom`. The outside script passes both ways. A first try went by the watermark in `seats/`, and failed the test, since a rollback takes that along.

**Cost.** A restored cluster's first start needs the archive that its topology names, or `accept-loss`.
