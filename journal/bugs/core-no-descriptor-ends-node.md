# A node that could open no file for a moment exited

**Found by** a model-run outside test.

**How it showed.** With their limit of open files lowered for 6 s, all three replicas ended: `/proc/thread-self/schedstat: Too many open files`.

**Cause.** Every loop reads three files of /proc to tune its batching, and a failure there ended the process.

**Fix.** `Pressure` keeps its level until it can read again. The other periodic readers of a node already went on after an error.

**Test.** The script, in which no replica now exits, and `PressureTest.itStaysAsItIsWhileNoFileCanBeOpened`. The latter needs the new constructor, so only the script was seen to fail.

**Cost.** None.
