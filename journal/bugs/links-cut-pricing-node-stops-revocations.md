# One pricing node that could not reach the store stopped revocations everywhere

**Found by** a model-run outside test of cut links and frozen nodes.

**How it showed.** With only the hub cut from the store, a revoked token paid for the 30 s that were watched. A gateway that restarted meanwhile refused everybody, and passed `/fitz`.

**Cause.** The other pricing nodes passed the hub's answer on whenever there was one, even if it lacked a shard. Gateways took an old head for a new one.

**Fix.** A head has its age. A pricing node asks each shard itself for which the hub has no fresh word. A gateway refuses no write for its own ignorance, and [asks about reads](../warrants.md#reads). One that has heard no shard fails `/fitz`.

**Test.** `WarrantFaultsTest` cuts each link in turn, and starts gateways meanwhile.
