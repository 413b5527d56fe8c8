# A restored folder lost its certificate when it was renamed

**Found by** a model-run outside test.

**How it showed.** A restore used the backup's copy of a `gateway_certificate`. After `mv new prod`, `up` exited 2: it could not read `new/tls/own-gateway.pem`.

**Cause.** The folder's topology named that copy by its absolute path.

**Fix.** `Folder.putInForce` names the copy from within the folder. Paths that the user gave stay as they are, and so do backups.

**Test.** `BlueprintTest.theBackupsCopyOfACertificateMovesWithItsFolder`, which failed before, and the script.

**Cost.** None.
