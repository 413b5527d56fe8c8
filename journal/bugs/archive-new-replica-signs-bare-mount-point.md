# A new replica takes a bare mount point for the archive

**Found by** a reading of [the fix for unmounted shares](ops-unmounted-archive-ends-backup.md).

**How it showed.** On real processes, a cluster started with one data folder emptied and the share away. Four seconds later the mount point had a sign, a base, marks and the log.

**Cause.** Every replica that did not remember the sign made one, and that let the older replicas on its host in as well.

**Fix.** An empty replica of a cluster that has run notes that the sign must be there already. Only founders, and replicas that see the archive come or move, make it.

**Test.** `MountedFolderTest.aNewReplicaLeavesABareMountPointAlone`. The run above then left the mount point empty.

**Cost.** If all replicas are replaced before any has reached the folder, the operator must make the sign, as the error says.

**Limit.** When a cluster first gets the folder, the share has no sign either, so a bare mount point passed for it [until two hosts had to see it](ops-bare-mount-swallows-backup.md).
