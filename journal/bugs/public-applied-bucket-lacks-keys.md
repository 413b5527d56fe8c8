# `apply` accepted a bucket for which the nodes had no keys

**Found by** a model-run outside test of the public interfaces.

**How it showed.** The keys were in the environment of `apply`, and not in that of the running nodes. It exited 0, and no backup began.

**Cause.** The command listed the bucket itself. That says nothing of the nodes' environment, or of another host's files, mounts and routes.

**Fix.** `apply` asks each running store node to list the new place (`ArchiveTrial`), and names the first that cannot, with the topology's line. `init` and `up` refuse what they can know without the network (`ArchiveChecks`).
Only a new place is judged: refusing `up` for an archive that the cluster already has would turn its outage into the store's.
For the same reason the new checks are not in the constructor of `ArchiveLocation`, which nodes call on the settings of a running cluster.

**Test.** `ArchiveSettingsTest`.
