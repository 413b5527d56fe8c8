# A rotation passed a silent store host, and the gateway could not restart

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** `rotate token` exited 0 while the store's host was paused. The gateway's next start ended with "another token.key".

**Cause.** `Rotation.matters` skipped a silent node that is no gateway, but `TokenKeyCheck` lets just those hosts decide.

**Fix.** A rotation waits until the hosts of two replicas of every group have the key, which is what the check needs. Waiting for all three was rejected: one dead machine would keep a leaked key good.

**Tests.** `KeyRotationTest.aSilentHostWithMostOfAGroupIsWaitedFor` failed before. `RotationTest` of 0.4.0 had a host that never got the key, and an earlier fix had simply given it one.
Now `aNewKeyWaitsUntilEveryHostHasIt` requires the refusal while that host answers without the key, and `aHostThatNeverGetsTheKeyStopsNeitherTheRotationNorAGateway` has it silent and then back with the retired key.

**Cost.** No rotation while a store group has lost two hosts.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
