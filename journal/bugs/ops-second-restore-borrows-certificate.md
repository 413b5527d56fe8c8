# A second restore borrowed the old folder's certificate

**Found by** a model-run outside test, trying to break [the fix for renamed folders](ops-renamed-restore-loses-certificate.md).

**How it showed.** A cluster that ran on a restored `gateway_certificate` was restored again beside its folder. Once the old folder was moved away, `up` exited 2.

**Cause.** A certificate is used from its old path if that can be read, since it is renewed there. That path was the old folder's own copy.

**Fix.** A certificate that lies in another folder's `tls/own-gateway.*` is copied into the new one.

**Tests.** `BlueprintTest.theBackupsCopyOfACertificateMovesWithItsFolder`, and [the script](../../harness/finds/ops-second-restore-borrows-certificate/run). The fix costs nothing.
