# A bare mount point swallowed the continuous backup

**Found by** a reading of the code, and shown by a model-run outside test of the operator's tools.

**How it showed.** The share was not mounted on the leader's host when `apply` added the archive. The leader uploaded to its own disk, and nothing showed a lag.

**Cause.** A share has no sign at first either, so each replica signed whatever it saw.

**Fix.** With several store hosts, each leaves its name in a folder that has no sign, and signs only once it finds another's there. A bare mount point is then an archive that is down: the lag shows, no history leaves the disks, and all is sent once the share is mounted.
A majority of the hosts was the first idea. Two prove as well that the folder is shared, and can be had after a disaster.

**Cost.** A new folder is used up to 5 s later.

**Limit.** `apply` still exits 0. With one store host, a local folder is a fair archive, and nothing tells it from a bare mount point. Nor is one told apart into which the old archive, with its sign, was copied.

**Test.** `MountedFolderTest.aNewFolderIsUsedOnlyOnceASecondHostHasSeenIt`.
