# `rotate token` could not finish beside a host whose only gateway was a spare

**Found by** a model-run outside test, on a healthy cluster. A leaked key stayed good meanwhile.

**Cause.** A silent node needed a neighbour on its host to vouch for the key file, and only gateways were asked about the token key.

**Fix.** [Every node](record-K4-two-token-keys-run.md) now says which token keys its host has. A stopped spare is not waited for, since its host may run nothing at all; if that host missed the key, the spare is refused at its start.

**Test.** `KeyRotationTest.anotherHostsSpareIsNotWaitedFor`.

**Since [the control group](../control-group.md).** A spare follows the view like any gateway now, and the store refuses a retired key. The script went with the old mechanism, and `RotationTest.aSpareThatWasStoppedForOneRotationAndFrozenForAnotherCatchesUpByItself` has its case.
