# `up` launched nothing while the cluster's folder was on a full disk

**Found by** a model-run outside test, trying to break [the fix for `start` and `run`](store-full-folder-launches-nothing.md).

**How it showed.** With an unchanged topology, `up` exited 1 with "No space left on device".

**Cause.** `Folder.putInForce` wrote `applied-topology` anew even if it was the same. No other write failed behind it.

**Fix.** It writes the file only if it differs. A changed topology still needs room.

**Cost.** None.

**Tests.** `FullFolderTest` now takes `up`'s first step too, and failed before. `harness/finds/ops-up-fails-on-full-folder/run` holds.
