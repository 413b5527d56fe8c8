# A share that is unmounted for seconds ends the continuous backup

**Found by** a model-run outside test of the operator's tools.

**How it showed.** The archive's share was unmounted for 6 s. Nothing warned, and none of the 400 writes made after it was back could be restored.

**Cause.** Any folder passed for the archive, so uploads went into the bare mount point. The shippers remembered what they had sent, and never looked whether it was still there.
By reading, a segment could go the same way and then leave the disks.

**Fix.** A replica leaves a sign in a folder archive and notes that in its data folder. Without the sign the archive is down (`MountedFolder`).
For an archive of any kind that goes back, each round checks for the last chunk and base, and goes on from what is there. A new leader checks that the log since the last base has no gap, and that the base has its pieces.
A sign made by `init` or `apply` was rejected, since those may run on a host without the share.

**Tests.** `MountedFolderTest`, and three cases of `ShippingTest`.

**Cost.** Three reads of one byte in each round. After an election, a listing of the log since the last base, and one such read for each 4 MiB of that base.

**Later.** A new replica that first started beside a bare mount point [signed it](archive-new-replica-signs-bare-mount-point.md). The backup still mends itself once the share is back.
