# After an `apply` by root, no node of the service's user started again

**Found by** a model-run outside test.

**How it showed.** `apply` exited 0 and the cluster served on. At the next start every node exited 2, for it could not read `applied-topology`.

**Cause.** Commands replace files with new ones that only the caller can read. [Only `backup`](seats-root-backup-breaks-rotate.md) asked whose folder it is.

**Fix.** `init`, `up`, `start`, `run`, `apply`, `replace`, `rotate` and `accept-loss` refuse root where another user has launched a node (`NodeUser`). A map that root's `status`, `books` or `backup` fetches is given to that user.

Going by the folder's owner was dropped: a container that runs as root on a folder which a user made would be refused. Handing over every file would not do either, since the nodes that root launches go on writing.

**Test.** `NodeUserTest`, whose two cases failed without the check, and the script. Neither runs under systemd.

**Cost.** To run a user's cluster as root from then on, `chown` the folder first.
