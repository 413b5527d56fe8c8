# apply does not start its own machine's nodes if they hold most replicas

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** On a store host whose nodes were down, `apply` exited 2 and advised `--without` that very host.

**Cause.** `Reshaping.run` needs a majority, even for a change of nothing, before `Steps` starts the local nodes.

**Still open.** No fix has been tried. Release 0.4.0 does not have it. The fix that brought it stays, since the bug that it cured lost writes. `harness/finds/seats-apply-does-not-start-own-stores/run` shows it.
