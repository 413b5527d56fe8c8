# nginx ran out of rounds beside a living gateway

**Found by** model-run outside tests, in three ways.

**How it showed.** nginx said "No gateway answered" to 2 of 600 checkouts with three of four machines dead (`clients-nginx-redraws-dead-machine --most`), and to about 20 of 600 with two of three gateways stopped, 8 ms away.
A rolling restart on starved cores lost 1 of 50,605, probably in the same way.

**Cause.** Each round draws afresh. When a failure takes as long as the round, that holds only one or two tries, and all nine rounds can miss.

**Fix.** The last round has 0.55 s to try one gateway after another, and counts that as spent. After a silence it waits only 50 ms for each connection.

An earlier long round would serve sooner, but would take 0.55 s from deadlines that the short rounds mostly spare.

**Test.** `BalancerRulesTest.everyKeyFindsTheOneMachineThatLives` and `everyKeyFindsTheOneGatewayThatLivesThoughEachFailureOutlastsARound`, which failed before, and both scripts.

**Cost.** A request that reaches the last round loses up to 0.55 s more of its deadline than it has used. That round gets past ten dead machines, and only to a gateway that connects within 50 ms. Each dead machine still costs time, so beside many a short deadline expires.
