# The kit for a lost region brought paid offers and revoked tokens back

**Found by** a model-run outside test of links and keys.

**How it showed.** The archive went out of reach, an offer paid, and a subject was revoked. After a restore with the kit's token key, the offer paid again, and so did the revoked token.

**Cause.** The key made the old signatures good again, and the restored store had neither the offer's key nor the revocation.

**Offers: fixed.** A token key that a restored cluster is given carries that cluster's id, which goes into the key for offers. So the old tokens work, and the old offers do not. One that paid before the cut still replays, as after any retirement.
It needs format 8, since gateways must agree. The cost is that offers which were unpaid at the disaster must be made again, as `api.md` always said.

**Tokens: no fix is possible.** Take two runs that differ only in a revocation after the archive's last write. The archive, the kit and the token are the same bytes in both, so the restored cluster answers alike.
It must accept the token in the run without the revocation, since that is what the kit is for. So the manual says to revoke again, or to leave the key out. Where a lost revocation does survive, in a history that `accept-loss` gives up, the file of abandoned writes now names its `subject`.

**Tests.** `RestoreTest.aBackupHoldsNoTokenKeySoNoRestoreRevivesOne`, and `FolderGoneBackTest` for the file.
