# nginx kept sending to a frozen gateway, and to a dead machine's idle connections

**Found by** model-run outside tests of the proxies.

**How it showed.** A frozen gateway kept its share of new callers, and held some for longer than any deadline. Five seconds after a machine had died, 46 of 400 checkouts still waited 32 s on its idle connections.

**Causes.** The file shunned no gateway, lest it shun them all. Nor could nginx have seen the failure, since callers leave before its timeout of 32 s. After that timeout it began another round, which could draw the same gateway. It kept idle connections for 60 s.

**Fix.** A request's first round uses a list that shuns a failed gateway but for one request in 2 s. Later rounds use one that shuns none. nginx waits for the answer even if the caller has left, begins no round after 30 s, and keeps idle connections for 2 s.

**What remains.** With one of two real gateways frozen, half the requests of the first 32 s were lost, and none of the next 160. A shorter timeout would also resend, or drop, all that wait out a long stall, and nginx's free edition has no probes.

**Tests.** `BalancerRulesTest.aFrozenGatewayIsShunnedThoughItsCallersHadLeft` and `anIdleConnectionToAGatewayIsSoonClosed`, which failed on the old file.

**Cost.** The addresses are listed twice. A request whose caller has left keeps its place until its deadline. Bursts that are over 2 s apart dial anew.

A model-run check measured what it costs to wait for callers who have left, in one run of each file before the same three gateways.

| Case | File of 1120b0c4 | Now |
|---|---|---|
| The ledger stalls, and 20 callers with deadlines of 30 s hang up after 1 s | None pays | All pay |
| 768 connections, 150 reads a second that give up after 2 s, one gateway frozen for 10 s | About 100 a second are served throughout | The same for 7 s, and then almost none until the thaw |

The wait stays, because without it a gateway that is frozen for good keeps its share for good. The manual gives both costs.
