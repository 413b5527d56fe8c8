# `up` launches nothing while the cluster's folder is on a full disk

**Found by** an independent tester, trying to break [the fix for `start` and `run`](store-full-folder-launches-nothing.md).

**How it showed.** With an unchanged topology, `up` exited 1 with "No space left on device".

**Cause.** `Folder.putInForce` writes `applied-topology` anew even if it is the same. Other writes may fail behind that one.

**Still open.** No fix was tried. `start` works. `harness/finds/ops-up-fails-on-full-folder/run` shows it.
