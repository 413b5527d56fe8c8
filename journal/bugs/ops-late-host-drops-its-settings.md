# A late host starts without its edited settings

**Found by** a model-run outside check of earlier fixes.

**How it shows.** Four stopped hosts got the same edit of the shape and of a heap. One started 25 s late, with the old heap.

**Cause.** ecdcd1f7 starts such a host with all of the topology in force. It stays, since the host used to be locked out, and its shard stayed down.

**Fix.** The host takes the edit's settings of tiers and its `gateway_certificate`, which no other host has to agree on. The rest stays an edit in `topology.yaml`.

**Rejected on paper.** Starting with the whole edit: `up` would then apply one host's file to a running cluster. Recording the mixture as a stopped cluster's edit: `up` would apply the old shape, and undo the others' change.

**Test.** `ClusterFolderTest.anEditDoesNotKeepOutAHostThatTheClusterWaitsFor`, and the script of this name in `harness/finds`.
