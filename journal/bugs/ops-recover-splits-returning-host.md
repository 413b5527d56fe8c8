# `recover` on a host that returned founded a second cluster

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Of three hosts, c missed a rotation. The others died, and c recovered alone. When a returned, `recover` there made a third identity. Neither side could serve, and `status` advised dropping a's data, the only copy of the last writes.

**Cause.** A host with any later view counted as having gone on with the old cluster. `recover` then took the recovered hosts for strangers, and went on without them.

**Fix.** A recovery records a digest of the store's groups, replicas and slots. A host with a later view joins if it has the same digest, knows of no further removal of an issuer, and its old control group has no leader. Its replicas are then those that the new view expects, and their groups' logs decide the rest.
Otherwise `recover` refuses, and says how to go on from that host. No advice to drop data is given for a host of the same cluster.

**Cost.** Settings and keys that only the returning host knew are dropped.

**A host that could not see the recovered ones** still founded a cluster of its own, in three ways:

| Why | Fix |
|---|---|
| Its view had dropped them. | A view keeps the last 64 hosts that left, and `recover` asks those too. Hosts that left under an earlier release are not listed. |
| It had [retired their link key](ops-recover-revives-link-key.md). | `recover` is refused while a host's agent answers with another link key or authority. |
| They had recovered twice, so their view named another predecessor. | Any later recovered view with the same cluster id counts. |

Recovered hosts that are stopped or cut off cannot be told from lost ones. There `recover` takes the operator's word.

**Test.** In `ControlGroupTest`, `aHostThatReturnsWithALaterViewJoinsTheRecoveredCluster` and `oneThatKnowsOfALaterChangeToTheStoreFoundsNoSecondCluster`, and the two that follow it.
