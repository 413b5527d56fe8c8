# After an upgrade a gateway exited, if 0.4.0 had rotated its key

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** 0.4.0 rotated the token key on the only host with gateways. After the upgrade the gateway exited, and nothing served.

**Cause.** `TokenKeyCheck` took the store hosts' key for the cluster's, and 0.4.0 never brought that up to date. `up` and `start` on such a host made the same mistake, as they did in 0.4.0.

**Fix.** A new folder says in `token-key-standing` that its key is the cluster's. In an older one on a host without a gateway, the replicas believe the first gateway that asks, and note that their key stands for that gateway's.
From then on they refuse any other, their own retired one included. The next rotation takes the old key away, and the note means nothing more. Commands leave such a key out of their comparison, and `up`, which has no good token there, asks the groups for their leaders.

Rejected: letting only hosts with gateways judge, since a sole gateway host that comes back from an old image would revive a retired key; and sending the key to the store's hosts, since links may have no TLS.

**Tests.** `RotationTest.aStoreHostThatWasLeftWithARetiredKeyGoesByTheGateways` failed before. `TokenKeyWitnessTest` has the steps of a later rotation.

**Limit.** If gateways' hosts have different keys at the upgrade itself and none runs, the first to start wins: nothing that 0.4.0 stored says which is right.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
