# `restore` refused the topology that `backup` had written

**Found by** a model-run outside test, following the manual.

**How it showed.** `replace store-1 --host b` took a replica of a one-host cluster to a second host. `backup` exited 0, and `restore` into a new folder exited 2: "two hosts take the store tier".

**Cause.** The rule against two store hosts is for what a user chooses, but it was also applied to files that commands write from the map, and `replace` can leave two in the map.
The same mistake was in the cluster's own folder: with `topology.yaml` back at one host, `up` wrote both to `applied-topology`, and no command could open the folder after that.

**Fix.** Those files are read without that rule. Backups that exist already restore, and such a folder opens again. A file that a user has written or edited is checked as before.

Moving all replicas to one host at the restore was rejected on paper: it drops a second machine's copy unasked, and leaves the folder's own fault.

**Tests.** `BlueprintTest.aClusterThatReplaceHasLeftOnTwoStoreHostsIsRestored` and `itsOwnFolderStillOpensAfterAColdStart`, which both failed without the fix, and [the script](../../harness/finds/ops-restore-refuses-own-topology/run).

**Cost.** The restored cluster has two store hosts too, with replicas dealt in turn, so one holds each group's majority until an `apply`.

`replace` now adds no second store host, so the script has commit `1120b0c4` make the backup.
