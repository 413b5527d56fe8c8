# An apply that gives the store's host another address cannot be repeated

**Found by** an independent tester, trying to break the latest fixes.

**How it showed.** Killed at "Restarting store-0", the repeated command exited 2 with "no node answers on s", though two replicas ran there.

**Cause.** `Canvass.nodesOf` lets only nodes at the address of a host's first seat vote, and that node was down. `Agreement.attempt` also allows an empty electorate.

**Still open.** No fix has been tried. Release 0.4.0 does not have it. The fix that brought it stays, since the bug that it cured lost writes. `harness/finds/seats-killed-apply-cannot-be-repeated/run` shows it.
