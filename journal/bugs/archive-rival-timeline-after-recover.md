# Hosts that `recover` left behind spoil the continuous backup

**Found by** a reading of `recover`.

**How it showed.** In `ShippingTest`, a recovered group and the one that it had left behind both went on shipping. `restore` called the archive damaged. It was not run on real processes.

**Cause.** `recover` draws a new incarnation, but keeps the cluster's id, and with it the folder in the archive. Both sides went on with one timeline, with other entries at the same indexes.

**Fix.** The first leader after a recovery begins a timeline, and notes under `recoveries/` which incarnation it has left, and when. A reader tells the later chunks apart by their views.
The side that was left behind is listed as a cluster of its own, so `restore` asks which is wanted. Merely ignoring that side was rejected: an operator who recovers by mistake, and goes on with the original, would have no backup.

**Test.** `ShippingTest.theHostsThatARecoveryLeftBehindDoNotSpoilItsBackup`.

**Cost.** One more base after a recovery, also at the upgrade of a cluster that has had one, and two more listings after an election. Earlier releases pass over the new objects.
