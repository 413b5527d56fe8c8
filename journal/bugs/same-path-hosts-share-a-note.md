# Hosts with one folder path overwrote each other's word of a retirement

**Found by** a model-run outside test, from the code. The test below reproduced it.

**How it showed.** One host retired the key. Another, with the same path and the same backup folder, ran `rotate token` before it had retired. A restore then accepted the retired key.

**Cause.** A note's file was named by cluster and path, and any folder that knew the backup rewrote its keys.

**Fix.** Notes are named by [their author](seats-clone-poisons-backups.md).

**Test.** `RestoreTest.aHostWithTheSamePathDoesNotEraseWordOfARetirement`, which failed before.

**Cost.** None.
