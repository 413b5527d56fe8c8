# A woken gateway paid with a revoked token

**Found by** a model-run outside test of cut links and frozen nodes.

**How it showed.** 20 checkouts were sent to a frozen gateway 3 s after a revocation. It woke, and all paid.

**Cause.** The gateway read its backlog before its next answer about revocations, and nothing behind it checked.

**Fix.** The caller's shard checks each write's [warrant](../warrants.md), and a read needs a fresh copy or that shard's word.

**Test.** `WarrantTest.aRevokedTokenWritesNothingAndIsToldNoEarlierResult`, and `WarrantFaultsTest`, which freezes each node in turn.
