# The shipped nginx kept sending checkouts to an unfit gateway

**Found by** a model-run outside test of the clients.

**How it showed.** A gateway that was cut off from the cluster failed every probe, and kept its third of the checkouts.

**Cause.** A probe is a subrequest, and nginx takes it for its request's method. After a POST it heeds `http_503` only beside `non_idempotent`. The earlier test and benchmark had set off probes with reads.

**Fix.** That word.

**Test.** `BalancerRulesTest.aGatewayThatIsFoundUnfitLosesItsShareOfTrafficThatHasOnlyWrites`.
