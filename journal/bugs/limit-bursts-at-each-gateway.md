# Each gateway grants a limited caller its whole burst

**Found by** a model-run outside test that followed other products' public bug reports. It is open.

**How it shows.** With a limit of 4 and eight gateways, 40 of 64 simultaneous reads pass after a rest.

**Cause.** Gateways hear of each other's grants up to 100 ms later, and guess the rest from the recent past, which a rest empties.

**Why it is open.** Until that report, a burst at one gateway looks like an eighth of a burst at all. Granting only a share would refuse a caller who keeps to its limit on one connection. Holding the excess for one report would do neither, and is not built.

**Test.** `QuotasTest.afterARestEachGatewayStillGrantsAWholeBurst` is expected to fail.
