# No node was launched while the cluster's folder was on a full disk

**Found by** testing [the start on a full data disk](store-start-on-full-disk.md). By default the data is in that folder.

**How it showed.** `start` and `run` exited 1: "cannot write run/store-1.properties: No space left on device".

**Cause.** A launch writes the host's name, the node's settings, its process id and the two lists of nodes, each to a new file that is then renamed.

**Fix.** The host's name is written only if it has changed. Each of the others, if it cannot be replaced, is written over in the blocks that it has (`InPlace`). All can be made again.
Half a process id had been the objection, but it reads as "not running", as did the dead process's record that it replaces. A file that a hard-linked copy shares is never written over. A failed write no longer leaves its draft.

**Tests.** `FullFolderTest`, on a real full file system, failed before. [The script](../../harness/finds/store-full-folder-launches-nothing/run) holds, also with `--run` and `--control`. It now also requires that the node becomes ready once there is room, and that `stop` knows it.

**Cost.** On a full disk, another tool may read `cluster.json` while it is written over.

**Limits.** A node's first launch needs new files. So does any launch on a file system that copies on write, such as Btrfs or ZFS, which was not tried. Both fail as before, with the disk's error.
