# A store host that was given a gateway after the upgrade served the retired token key

**Found by** a model-run outside test, trying to break [the fix for the upgrade](seats-upgrade-ends-rotated-gateway.md), which caused it.

**How it showed.** 0.4.0 had begun a rotation without the store's host, and it was retired after the upgrade. `apply` then gave that host a gateway, at which the retired key paid.

**Cause.** The replicas believed every key that the first gateway accepted, the outgoing one too. And `apply` left the host's key out of its comparison, since the host had no gateway yet.

**Fix.** The outgoing key is not believed. `apply` refuses on a host whose key is not the gateways', as 0.4.0 did.

**Tests.** `TokenKeyWitnessTest.aKeyThatTheFirstGatewayWasAboutToRetireIsNotBelieved` failed before. `RotationTest.aStoreHostThatWasLeftWithARetiredKeyGoesByTheGateways` has the refusal, and was later seen to fail with that check taken out of `apply`.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
