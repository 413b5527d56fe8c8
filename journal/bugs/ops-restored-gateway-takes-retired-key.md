# After a restore or an upgrade, a returning gateway took the retired key

**Found by** a model-run outside test, trying to break [the fix for returning gateways](seats-returning-gateway-takes-retired-key.md).

**How it showed.** A rotation began before a restore, or under 0.4.0, and was retired afterwards while a gateway's host was down. When that returned, a checkout signed with the retired key got 201 there.

**Cause.** A replica calls a key retired only if `replaced-token-keys` lists it, and only the first half of a rotation wrote that file.

**Fix.** `--retire` notes the key too, before it deletes it. For the same reason a restore notes the keys that it knows to be retired, since another host may be restored from a copy that has not heard of them.

**Tests.** `KeyRotationTest.aRetirementIsNotedWhoeverBeganTheRotation`, and a further check in `RestoreTest.aRestoreThatIsRepeatedAfterARetirementDropsTheKeyOfItsFirstTry`. Both failed before. The script holds, also with `--upgrade` and `--control`.

**Cost.** If the key is not yet noted and the disk is full, `--retire` deletes it all the same, and exits 1. No note is then made later.

**Limit.** A retirement that 0.4.0 itself made left no record, so a host that missed it needs its own `--retire`.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
