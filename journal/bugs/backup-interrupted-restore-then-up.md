# `up` gave a half-restored folder a topology

**Found by:** A model-run outside test, who killed `restore` early.

**How it showed:** `up` refused the folder, but had made it a `small` cluster first. The repeated restore failed, or kept that topology and lost TLS.

## Cause

The mark `restoring` was looked at only when nodes were launched. The restore then took the topology for one that the operator had chosen.

## Fix

`up` and `init` look at the mark first. Likewise a restore of another backup would have kept the first one's topology and authority, so the mark holds a digest of those, and such a restore is refused.

**Test:** `RestoreTest.aHalfRestoredFolderIsGivenNoTopology`.

**Cost:** None.
