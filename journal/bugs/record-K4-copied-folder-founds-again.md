# A folder copied before its first start founded every shard again

**Found by** a review, and reproduced by a model-run outside test: a machine set up from an early image, without its volumes, served the old tokens from empty shards. Paid keys closed as `not_applied`.

**Cause.** `StoreSeats.prepare` let a replica begin whenever `seats/NAME` and its log were missing. Every early copy lacks them, and so does every folder that is handed to a new host as the manual says.

**Fix.** Making a cluster issues a permit, `founding/`, with an entry for each seat that its first launch spends.

- It is tied to its folder by an empty directory that is named after its own inode and birth time. A rename keeps those; `cp -a`, `cp -al`, `rsync` and `tar` do not.
- A cluster of several hosts must be copied before it starts, so there the permit holds in copies until a folder's first launch, and then in that folder alone.
- It ends when `up` has seen every shard serve, when data, a log or a record turns up for a seat that it still lists, and when a running node of another host says that its own permit has ended.
- A group that `apply` adds may begin while the map has it as planned. That also mends `shape-K40-growth-stuck-on-stale-seat`, where an old record stood in the way.

**Tests.** `FoundingTest`, and `ClusterFolderTest.aHostThatHasSeenTheClusterServeKeepsAnEarlyCopyFromFoundingItAgain`.

**Cost.** A one-host folder that is made in one place and copied to another before its first start no longer begins; `init` has to run where it will live. Nor does a folder that an earlier release made and never started.

**What was guessed wrongly.** The entries were first named `store-N`, which the manual's `rsync --exclude 'store-*'` drops. And a restore prepares its seats from several threads, which raced to end the permit.
And the old records are still needed as a veto, for an `rsync` can lay a fresh permit over a folder that has run.

**What remains.** If every machine that holds a group is set up from the copy that was handed out before the first start, or from a disk snapshot of that time, its files are the very ones of the true first start.
No program that begins in the one case can refuse in the other, unless something outside tells it. Another host does, if it is running at that moment and an `up` once finished there.
So a first `up` waits for such a host, if the cluster could not serve without it anyway; that adds a node's start to the time of a first start.
`run` and `start` do not wait, or they would hang on the order in which a supervisor starts nodes. [The case with no witness](record-K4-early-copies-on-every-host.md) stays open.
