# Behind nginx, a problem's `detail` was null

**Found by** a model-run outside test.

**How it showed.** With no gateway alive, the Java client gave a `Problem` whose `detail()` was null, which its type rules out.

**Cause.** nginx's own two documents had no `detail`, and the client took one for granted.

**Fix.** Both have one. The client reads a missing one as empty, since any proxy may leave it out.

**Test.** `ProblemTest`, which failed before, `BalancerRulesTest.whatNginxItselfRefusesIsAProblemDocument`, and the script.

**Cost.** None.
