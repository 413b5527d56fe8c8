# A renewal put a half-written chain in force

**Found by** a model-run outside test of certificates.

**How it showed.** The new file ended inside the intermediate's block. The gateway served the leaf alone, callers could not verify it, and `status` said nothing.

**Cause.** Netty's reader passes over a block with no end, and the trial handshake trusts the leaf itself.

**Fix.** A renewal refuses such a file, for links and authorities too. A start still takes it, since it has no earlier certificate to serve, and the file may have worked before an upgrade.

**Test.** `CertificateWatchTest.aChainThatIsCutOffIsNotTakenUp`, which failed before.

**What remains.** A cut between two blocks, or within a block's first line, passes for a shorter chain.
