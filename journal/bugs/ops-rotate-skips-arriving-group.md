# A rotation skipped a store group that an unfinished `apply` was adding

**Found by** a model-run outside test, from a lead in [the fix for arriving hosts](ops-rotate-skips-arriving-host.md).

**How it showed.** The new group's hosts were frozen while the token key was rotated and retired, and the growth was then finished. A spare gateway whose host had missed the rotation started while the first group was silent. The new group confirmed its key, and the retired key paid.

**Cause.** `rotate` asked the arriving replicas, but counted a group's silent seats only among those in force.

**Fix.** It counts the seats of all that it asked. A seat that is moving is silent if either of its holders is.

**Test.** `KeyRotationTest.replicasThatAnUnfinishedChangeIsAddingOrMovingAreWaitedFor` failed before. The tester's script holds, also with `--control`.

**Cost.** Two silent seats of a new or moving group hold up a rotation, until their hosts answer or the plan is taken back.

**Since [the control group](../control-group.md).** A new store group gets slots only once it refuses retired keys now. The script went with the old mechanism, and `SimulationTest` has its case.
