# An interrupted `replace` could not be repeated

Found by a model-run outside test. `replace` was killed while a second replica was down. When that returned it waited for the old holder, `status` named no command, and `replace` refused because the replica was running.

**Cause.** Replicas keep a declared loss in memory only. The commands went by the node's name, and took the new holder's answer for the old one's.

**Fix.** They go by name and generation. `status` names `replace` for a holder that is awaited and not there. If the seat's new holder runs and the group still counts on the old one, `replace`
keeps the map and only says its word again. The word is still not stored, since it vouches for the survivors' disks at one start only.

**Test.** `SurvivorsTest.aReplacementThatEndedEarlyIsNamedAndGoesOn`.

**Cost and limits.** None.
