# No node is launched while the cluster's folder is on a full disk

**Found by** testing [the start on a full data disk](store-start-on-full-disk.md). By default the data is in that folder.

**How it showed.** `start` and `run` exit 1: "cannot write run/store-1.properties: No space left on device".

**Cause.** A launch writes the node's settings and its process id, each to a new file that is then renamed.

**Still open.** No fix was tried. Unchanged settings could be left alone, but a node without a record of its process would be unknown to `stop` and `status`, and writing in place lets them read half a record.

**Test.** [The script](../harness/finds/store-full-folder-launches-nothing/run), also with `--run`.
