# A rolling restart beside a dead group stops a healthy one

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** With another group down, the replicas of a group were restarted one at a time. At a later election it answered 503, with all replicas ready.

**Cause.** The restarts add up in `Restarts`, which only a comparison with every group clears, so `Probation` doubts the group.

**Still open.** No fix has been tried. Release 0.4.0 does not have it. The fix that brought it stays, since the bug that it cured paid keys twice. `harness/finds/store-rolling-restart-beside-dead-group/run` shows it.
