# An issuer that was removed from a stopped cluster was accepted when it started

**Found by** a model-run outside test of the operator's tools.

**How it showed.** After `down`, an edit and `up`, the removed issuer's token made 7 top-ups in 2.3 s. With one store group down, it went on for as long as the test watched.

**Cause.** Gateways start from the cached view, and `up` gives the edit to the control group only once every shard takes writes.

**Fix.** A node's configuration carries an edit that has yet to be applied. Until a later spec arrives, a gateway lets in only the issuers and origins that both the view and the edit have.

**Rejected on paper.** Applying the edit before any gateway starts: no gateway could then start without the control group, and under systemd no command orders the two.

**Cost.** An issuer whose settings the edit alters gets 401 until the edit is applied.

**Test.** `ProviderSignInTest.anIssuerThatIsRemovedFromAStoppedClusterIsRefusedBeforeTheEditIsApplied`.
