# The wait that accept-loss ended returns at the next election

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** With one of two groups dead, the other was restarted and `accept-loss` let it serve. After its leader was killed, it refused checkouts and closes again.

**Cause.** `Probation` records the operator's word for one leader's term. Every replica's `Restarts` is cleared only by a comparison.

**Fix.** That of [the rolling restart](store-rolling-restart-beside-dead-group.md): the leader that took the operator's word has no doubt, and so ends its followers'.

**Test.** `ProbationTest.theOperatorsWordOutlastsAnElection`.

**Cost.** None. Two further restarts at once raise a new doubt, which needs a new word.
