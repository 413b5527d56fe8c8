# A host with an old token key made another certificate authority

**Found by** a model-run outside test, from the code. The test below reproduced it.

**How it showed.** After a rotation under 0.4.0, `tls` was turned on host by host. The store's host made an authority of its own, which the others do not trust.

**Cause.** The authority is derived from the link key and the token key, and 0.4.0 rotated the token key on the gateways' hosts alone.

**Fix.** A host without a gateway derives it only if its key is known to be the gateways'. Otherwise it refuses, and says to copy `tls/` from a gateway's host. The link key alone would not do as the seed, since it would then be enough to pose as a gateway to clients.

**Test.** `SetupTest.aHostWhoseTokenKeyMayBeOldMakesNoAuthorityOfItsOwn`, which failed before.

**Cost.** A folder of 0.4.0 without a gateway needs that copy until its replicas have heard from a gateway, even if its key is right.
