# `replace --host` left the new host out of the map

Found by a model-run outside test. After a replica was rebuilt on a new host, `up` was refused there, and an `apply` with nothing edited planned the replica back to the lost machine.

**Cause.** The command changed the replica's place, but not the map's list of hosts.

**Fix.** The list gains the new host, and loses the old one if `topology.yaml` has dropped it and the new host takes its tiers. If the file then says what the map says, it is put in force.

**Test.** `PlannerTest.aSeatThatWasGivenToANewHostIsNotPlannedBack`.

**Cost and limits.** Other edits in that file still need `apply`.
