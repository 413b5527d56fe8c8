# nginx drew a dead machine again and again

**Found by** a model-run outside test. It came with [the fix for resent deadlines](clients-nginx-restarts-deadline.md); release 0.4.0's file does not have it.

**How it showed.** One of two gateways' machines dropped every SYN, and 40 of 600 checkouts ran out of time beside the healthy one.

**Cause.** A round of 5 ms cannot outlast a connect timeout, and the next round had forgotten who was tried.

**Fix.** The round after a timeout has time for two gateways. nginx writes its headers once a round, so it claims that time in advance, and `Spent-Seconds` may now be a sum.

A second list of servers that shuns the failed ones was rejected: whoever edits the file would have to keep two lists alike. Shunning in the one list would move a healthy gateway's whole load for one reset.

**Test.** `BalancerRulesTest.afterASilentMachineARoundGoesOnToAnotherAndCountsTheWait`, `AttemptTest.addsWhatAProxyMayYetSpend`, and the script.

**Cost.** A request that met a dead machine lost up to 0.55 s more of its deadline than it had used, until [a later fix](edge-nginx-spends-short-deadlines.md), which also renamed the first test. With most machines dead, a request can still run out of time or rounds.
