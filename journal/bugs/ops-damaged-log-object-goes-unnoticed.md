# A leader shipped on behind a damaged object of its archived log

**Found by** a model-run review of the code.

**How it showed.** An object in the middle of the log loses its last byte. The cluster starts, and `status` shows nothing. `restore` then fails with "does not match" for every later time up to the next base, which may be a day away.

**Cause.** A new leader checked the log since the last base by its objects' names, and read only the last. So it did notice a deleted object. Nothing read the others back.

**Fix.** The leader [reads its backup back](../damaged-backup-objects.md) slowly, and answers damage with a new base, a twin of the chunk, and an alert.

**Test.** `ContinuousBackupTest.aLeaderFindsAWrongChunkInTheMiddleOfItsLogAndSendsANewBase`, and the scrub's tests in `ShippingTest`.
