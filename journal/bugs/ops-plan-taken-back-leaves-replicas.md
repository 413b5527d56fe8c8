# A replica whose plan was taken back keeps running

**Found by** a model-run outside test, trying to break [the wait for arriving nodes](ops-rotate-skips-arriving-host.md).

**How it showed.** A new host launched a replica of a new group. The other hosts took the growth back, and `apply` exited 0. The replica still ran 30 s later. It holds no slot, and checkouts were served. The same `apply` on its own host ends it.

**Cause.** From the code: `Reshaping` tells only the dropped nodes that had been in force, and no node in force has a link to a group that is only arriving.

**Still open.** No fix was tried. [The script](../../harness/finds/ops-plan-taken-back-leaves-replicas/run) shows it.

**Closed** by [the control group](../control-group-into-service.md). The host's agent hears that the group was given up, stops the replica, and exits once its host has left.
