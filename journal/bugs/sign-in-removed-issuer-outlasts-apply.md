# A removed issuer's tokens paid after `apply` had returned

**Found by** a model-run review of the manual's caveats, and then shown on real processes.

**How it showed.** One of two gateways was frozen, and `apply` removed an issuer. Ten checkouts with its token were sent to that gateway afterwards. It woke, and all ten paid.

**Causes.** `apply` does not wait for a silent gateway, and nothing behind one knew of issuers. Found by reading: a live gateway also reported a view before another thread had put its issuers in force.

**Fix.** The spec counts the changes that removed or altered an issuer. A provider's call carries its gateway's count where the cluster's own carry their key's version, and the store refuses a lower one. That is a 503, since the store cannot tell whose token it was.
A gateway now changes its issuers on its loop, so `SignIn` reads its files and makes its HTTP clients on its own threads.

**Rejected on paper.** Waiting for every gateway: a dead one would hold up the removal. A lease on issuers: sign-in would stop with the control group. Raising the token keys' floor: the cluster's own tokens would get a final 401.

**What failed.** At first the store's own cause was passed on to the gateway, whose edge does not know it, and crashed. As `unavailable`, the edge took it for a stall, and held the calls for 21 s. Only real processes showed either. It is now a rejection, `ISSUERS_OUTDATED`.

**Cost.** Other providers' calls that are in flight at a removal get 503.

**What remains.** Quotes do not reach the store. A store group that was cut off together with the gateway [was a bug of its own](ops-removed-issuer-returns.md).

**Test.** `TokenFloorTest.aGatewayThatHasNotHeardOfAnIssuersRemovalGetsNothingForProvidersTokens`, and `ProviderSignInTest`.
