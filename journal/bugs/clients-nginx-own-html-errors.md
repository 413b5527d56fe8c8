# Some of nginx's own errors were still HTML

**Found by** a model-run outside test.

**How it showed.** nginx's 405, 501 and 505 had no `Outcome`. Nor had its 500, which came when it could not store a body or had no connection left.

**Cause.** `ops/nginx.conf` did not list them.

**Fix.** The first three are refusals. A 500 becomes 503 `unknown` with a hint, since an earlier round may have reached a gateway.

**Test.** `BalancerRulesTest.whatNginxCannotServeOrStoreHasAnOutcomeToo`, and the script.

**Cost.** None.
