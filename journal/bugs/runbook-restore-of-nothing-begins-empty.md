# A restore on a host without replicas left a folder that began empty

**Found by** a model-run outside test of the operator's tools.

**How it showed.** `restore` on a gateway's host read no data and said "Restored". Copies of that folder came up with balanced books, and all 20 paid keys were `open`.

**Cause.** The restore makes its folder as `init` does, with a permit to begin shards, and only the seeding of a local replica ended that.

**Fix.** Every restore ends the permit, so such shards stay idle and `up` says why. It prints how many of the store nodes it has filled. Without `--host` it also verifies the files of the groups that it has no replica of, since a restore is how backups are tested.

**Test.** `RestoreTest.aFolderThatWasRestoredForAHostWithoutReplicasBeginsNoShard` failed before.
