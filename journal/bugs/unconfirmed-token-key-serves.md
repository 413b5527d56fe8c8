# A gateway with a foreign token key served until it reached the store

**Found** in the code, as a limit of [an earlier fix](record-K4-two-token-keys-run.md).

**How it showed.** While it could not hear two replicas of a group, such a gateway answered 401 to valid tokens and passed its own on. Behind a firewall that was for good.

**Cause.** The gateway must open its port while the store is down, to refuse callers with a hint. It then judged tokens as well.

**Fix.** Until a group has confirmed its key, it answers 503 `unavailable` with a hint. If the replicas are silent it asks through a pricing node, so a gateway that could serve is never kept from it by a cut or a firewall.
The check was also skipped by a gateway on the store's own machine, though other hosts had gateways.

**Test.** `ClusterFolderTest.aGatewayWithAForeignTokenKeyEndsThoughNoCommandCouldTell` got 401 before.

**Cost.** On several hosts, a gateway that starts while no store group has two replicas up refuses at once and without a ticket, where it would have held the request or answered a quote from the cache.
