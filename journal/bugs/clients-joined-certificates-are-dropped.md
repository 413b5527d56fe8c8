# A renewal dropped a certificate that began on another's last line

**Found by** a model-run check of [the fix for cut chains](clients-cut-certificate-chain-is-served.md).

**How it showed.** A leaf with no last line break and its intermediate were joined, as `cat` does. The gateway took the file up and served the leaf alone, which callers could not verify.

**Cause.** Netty's reader passes over such a block. The check looked only for a missing end.

**Fix.** A renewal refuses a file in which more certificates begin than were read. A start still takes it.

**Test.** `CertificateWatchTest.aChainThatLacksALineBreakBetweenItsBlocksIsNotTakenUp`, which failed before.

**Cost.** The file is refused even if callers do not need the dropped certificate. `status` says why.
