# A shard with lost history let a revoked token read again

**Found by** a model-run outside test of cut links and frozen nodes.

**How it showed.** A group's disks went back to before a revocation, and a gateway restarted. The token read its events and keys, and got a quote.

**Cause.** The shard's lists were taken as whole, though it knew that it had lost history.

**Fix.** A shard in doubt marks its word on revocations as old. A gateway then vouches only for slots that it had read before.

**Test.** `RevokedTokenTest.aShardThatHasLostHistoryVouchesForNoToken`.

**Cost.** At a gateway that starts during the doubt, all reads of that shard's callers get 503, key look-ups and quotes too. Their settled keys still replay.
