# Two hosts with different token keys both ran under `run`

**Found by** a review, and reproduced by a model-run outside test: half of the valid requests got 401, and a top-up signed with the foreign key was applied.

**Cause.** Only the command compared token keys, once, with gateways that already ran. Hosts that boot together have nobody to ask.

**Fix.** Every node now knows the fingerprints of its host's token keys. A gateway asks the replicas of a store group before it opens its port, and then every 200 ms, a group at a time, until two of one group agree or disagree.
If they disagree it logs why and exits with 2. The store decides because nothing is written without two of its replicas, and because a rule between gateways alone would let the foreign one win by being first.
A host that has missed a rotation counts as foreign, since it would refuse the new tokens. So `rotate token` now wants every node that answers to have the new key, not only the gateways.

Signing the token key in the link handshake was rejected: it would not link with 0.4.0, and the foreign gateway would go on answering 401.

**Tests.** `ClusterFolderTest.aGatewayWithAForeignTokenKeyEndsThoughNoCommandCouldTell`, and `KeyPrintsTest` for the steps of a rotation.

**Cost and limits.** A cluster whose store is on the gateway's own machine asks nothing. Otherwise a start takes three connections, during the rehearsal.
A gateway does not wait for a store that is silent, or it could not refuse callers with a hint during an outage. So a foreign one serves until it first hears two replicas of a group: for good, if a firewall keeps it from them.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
