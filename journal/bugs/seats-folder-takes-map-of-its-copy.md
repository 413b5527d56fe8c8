# A stopped folder took the map of its running copy

**Found by** a model-run outside test: after a growth was rehearsed on a copy, `status` on the original stored the copy's map, and half of the original's keys could no longer be read.

**Cause.** A folder with no running node asked its ports for a newer map. A copy has the same ports and link key, and the check for that came later or never.

**Fix.** Before a command talks to any node, `Copies` asks the admin ports of the nodes that this folder has run. If another folder's node answers, `status` says so and asks nothing more,
`up` and `init` go by the folder's own map, and the other commands refuse. That is also the fix of [ops-copy-backs-up-the-original](ops-copy-backs-up-the-original.md).

**Tests.** `ClusterFolderTest.aStoppedFolderKeepsItsMapBesideItsRunningCopy`, and `CopiesTest`.

**Cost.** One more round of local requests for a command in a stopped folder.

**Limit.** On several machines, a copy that runs only on the *other* hosts cannot be told from those hosts' folders having been moved. Give a rehearsal its own `base_port`.
