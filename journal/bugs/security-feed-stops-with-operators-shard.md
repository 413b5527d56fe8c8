# The whole feed stopped with its reader's shard

**Found by** a model-run check of [warrants](../warrants.md), which had brought it in.

**How it showed.** With the shard of an operator's account frozen, its reads of the feed and of other shards' orders got 503.

**Cause.** Only the caller's own shard could vouch for a read.

**Fix.** Gateways also copy each shard's list of revoked operators. Every shard has a revocation before its 201, so any fresh one can vouch.

**Test.** `WarrantFaultsTest.anyShardSpeaksForAnOperatorWhoseOwnIsOutOfReach`.
