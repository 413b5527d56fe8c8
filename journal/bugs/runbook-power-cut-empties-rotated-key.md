# A power cut after a rotation left an empty key

**Found by** a model-run outside test of the operator's tools.

**How it showed.** On XFS, `link.key` had 0 bytes on the two hosts that the new key had been copied to, and no node started there.

**Cause.** The command renamed a file that the operator had written, and synced only its folder. Nodes also confirmed such a key to other hosts while it was only in the page cache.

**Fix.** The command syncs the key files before it asks, and a node before it accepts a new key. An empty `.next`, which a cut can still leave before that, stops only the rotation.
The other renames in a cluster's folder, a backup and the map are of drafts that were synced, or of files that can be made again.

**Tests.** `KeyRotationTest.aKeyThatWasCopiedHereIsSyncedBeforeItReplacesTheOldOne` and `aNextKeyThatAPowerCutHasEmptiedStopsOnlyTheRotation` failed before. Only the script, with `--early`, tests the nodes' sync.

**Since [the control group](../control-group.md).** The control group hands out link keys now, and uses one only when the hosts have saved it. [The script](../../harness/finds/runbook-power-cut-empties-rotated-key/run) now cuts the power during and after each step of both rotations, and `ControlGroupTest.aHostThatIsAwayForAWhileIsNotLockedOutByANewLinkKey` has its case.
