# `apply` stopped live replicas, and called their data deletable

Found by a model-run outside test. One folder played three loopback hosts, and one node was restarted with `run`. The next `apply` stopped two of three replicas, offered their folders for deletion, and exited 0.

**Cause.** `run` recorded the folder as its node's host. `apply` stopped every process that was not that host's, and offered every store folder that was not.

**Fix.** A process is stopped only if the map has no place for it on any host. A folder is offered only if no process runs on it and all three replicas of its group answer that they are ready.
`run` leaves a folder that has launched other hosts' nodes as it is.

**Test.** `OwnHostsTest`, for the stop and for `run`. The condition on the advice has no test of its own.

**Cost and limits.** A folder is not named while a replica of its group is down.
