# The wait that accept-loss ended returns at the next election

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** With one of two groups dead, the other was restarted and `accept-loss` let it serve. After its leader was killed, it refused checkouts and closes again.

**Cause.** `Probation` records the operator's word for one leader's term. Every replica's `Restarts` is cleared only by a comparison.

**Still open.** No fix has been tried. Release 0.4.0 does not have it. The fix that brought it stays, since the bug that it cured paid keys twice. `harness/finds/store-accept-loss-wait-returns/run` shows it.
