# Beside a dead machine, nginx uses up short deadlines

**Found by** a model-run outside test, trying to break [the fix for a dead machine](clients-nginx-redraws-dead-machine.md), which caused it.

**How it showed.** With one of two gateways' machines dead, half of the checkouts with a deadline of 1 s expired. Before that fix a quarter did.

**Cause.** The round after a timeout counts 0.55 s as spent before it is.

**Fix.** nginx writes its headers once a round, and a round must hold two tries to be sure of leaving a dead machine. So some time must be claimed in advance, but it need not be long. The first round after a timeout
now waits 50 ms for each connection, and claims 0.1 s. Only if that ends in silence too do the rounds with the full wait follow.

Rounds that claim nothing were rejected: each draws afresh, and nginx's nine would lose one checkout in 512 beside one dead machine of two. So was asking for a living gateway in a subrequest, since an address in `proxy_pass` gets no kept connections.

**Test.** `BalancerRulesTest.afterSilentMachinesARoundGoesOnToAnotherAndCountsTheWait`, whose case of one machine failed before. The script has all 600 checkouts applied, each in under a second.
With three of four machines dead (`clients-nginx-redraws-dead-machine --most`), 2 of 600 still ran out of rounds, against 4 before, until [a later fix](clients-nginx-redraws-distant-stopped-gateway.md).

**Cost.** A request that meets a dead machine loses up to 0.1 s more of its deadline than it has used. If it then meets two more, or gateways that take over 50 ms to connect, that is 0.55 s as before.

**The test's first version** told by 45 ms of timing whether a round had gone on. A model-run outside test showed that it missed a broken configuration on busy cores. It now reads that from nginx's log, and accepts `unknown` only after all nine rounds.
