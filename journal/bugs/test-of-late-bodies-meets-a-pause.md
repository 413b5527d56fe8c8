# The test of late bodies met a pause

**Found by** repeats of the system tests on a machine with a load average of about 90. One of two runs failed.

**How it showed.** In `HttpEdgeTest.anIdleGatewayServesCheckoutsWhoseBodiesFollowTheirHeadersLate`, 3 of the first 12 of 150 checkouts got 503.

**Cause.** The test judges single attempts with deadlines of 10 s, which are refused during a stall, as the manual says. Pausing the pricing node for 200 ms gave 4 refusals, and pausing the gateway or the ledger for 400 ms gave 3 and 10.
The first failure kept only the statuses, so which node paused there is not known.

**Tried and undone.** With deadlines of 30 s and 400 checkouts, the test also passed when the gateway dated a request by its headers, which is the bug that it is there for.

**Change.** The test is the same, but runs with the drills, where a JVM has eight cores. That makes a pause less likely, and does not rule it out.
