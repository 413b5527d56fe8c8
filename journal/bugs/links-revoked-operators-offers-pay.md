# A revoked operator's offers still paid

**Found by** a model-run outside test of cut links and frozen nodes.

**How it showed.** An offer of 30 days with a total of 1 paid after its operator had been revoked.

**Cause.** A checkout compared only its caller with the revocations.

**Fix.** An offer has the `iat` of the token that made it. Every shard gets an operator's revocation before its 201, and passes it on with its slots. [Warrants](../warrants.md) has the designs that lost.

**Test.** `WarrantTest`: through a move, with the operator's shard frozen, and with more operators than a shard lists.

**Cost.** An operator's revocation is `unknown` while any shard is away. Offers of 0.6.0 have no such date, so they end if their operator was ever revoked.
