# In containers, a second restore of one backup had the first one's identity

**Found by** a model-run outside test of the operator's tools.

**How it showed.** The second restore exited 0, and its checkouts got `history_lost`. `accept-loss` then replayed the first restore's writes.

**Cause.** Hosts derive the identity from the link key and the cut, and pods always have the Secret's key. [The guard](ops-second-restore-shares-identity.md) let a restore pass if any process with that key answered, and in a pod one always does.

**Fix.** Only processes of that very identity count now, and if this host is among them, the restore is refused even without reading the archive. A pod cannot draw a new link key alone, so the topology's `name` is part of the identity too: another name gives another cluster.
The folder's name would have needed no step by the operator, but hosts of one cluster may name their folders differently.

**Tests.** `SeedingTest.aTopologyWithAnotherNameRestoresTheCutAgain` and `SecondRestoreTest`.
