# `status` did not name a spare gateway that still took a retired key

**Found by** a model-run outside test.

**How it showed.** A spare gateway ran on a host that had missed `rotate token --retire`. It accepted the retired key, and `status` on the other host said nothing.

**Cause.** `status` asked one gateway of each host, and never another host's spare. It would also have missed a host whose first gateway was down, or had restarted and let go of the key.

**Fix.** It asks every gateway, and still prints one line for each host.

**Tests.** `RotationTest.statusNamesARunningSpareThatStillTakesTheRetiredKey` failed before. The script holds.

**Cost.** One question to each gateway, all at once.

**Since [the control group](../control-group.md).** A spare follows the view like any gateway now, and the store refuses a retired key. The script went with the old mechanism, and `RotationTest.aSpareThatWasStoppedForOneRotationAndFrozenForAnotherCatchesUpByItself` has its case.
