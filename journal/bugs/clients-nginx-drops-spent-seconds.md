# nginx dropped an outer balancer's Spent-Seconds

**Found by** a model-run outside test.

**How it showed.** Through `ops/nginx.conf`, 10 of 10 checkouts with `Deadline-Ms: 2000` and `Spent-Seconds: 5.000` were paid.

**Cause.** The file replaced the header with nginx's own time, and a gateway took a sum of only two terms.

**Fix.** nginx adds its terms to those that came, and a gateway takes any number.

**Test.** `BalancerRulesTest.whatAnOuterBalancerHasSpentIsPassedOn`, `AttemptTest.addsWhatEachProxyHasSpent`, and the script.

**Cost.** A malformed `Spent-Seconds` now gets 400 through nginx, as it does at a gateway.
