# `recover` on a host that returned founded a second cluster

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Of three hosts, c missed a rotation. The others died, and c recovered alone. When a returned, `recover` there made a third identity. Neither side could serve, and `status` advised dropping a's data, the only copy of the last writes.

**Cause.** A host with any later view counted as having gone on with the old cluster. `recover` then took the recovered hosts for strangers, and went on without them.

**Fix.** A recovery records a digest of the store's groups, replicas and slots. A host with a later view joins if it has the same digest, knows of no further removal of an issuer, and its old control group has no leader. Its replicas are then those that the new view expects, and their groups' logs decide the rest.
Otherwise `recover` refuses, and says how to go on from that host. No advice to drop data is given for a host of the same cluster.

**Cost.** Settings and keys that only the returning host knew are dropped.

**What remains.** A host that cannot see the recovered ones still founds a cluster of its own. So it is if its view has dropped them, which the first test of the refusal showed, and by the code also if it has retired their link key. `ControlGroupTest.oneWhoseViewHasDroppedTheRecoveredHostsStillFoundsASecondCluster` passes for as long as that shows.

**Test.** In `ControlGroupTest`, `aHostThatReturnsWithALaterViewJoinsTheRecoveredCluster` and `oneThatKnowsOfALaterChangeToTheStoreFoundsNoSecondCluster`.
