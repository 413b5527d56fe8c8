# `apply` moved slots away from nodes that were stuck on an old map

Found by a model-run outside test. One host could not resolve a new host's name, so its nodes kept the old map. `apply` moved half the slots to a group that they had never heard of, and exited 0.

**Cause.** `apply` waited for new nodes only, and never asked which map the others used.

**Fix.** Before it moves slots or reports success, it waits until every node that answers uses the new map and can resolve every address at which a node answers (`Uptake`). It names those that do not.
A first version asked only for the addresses that the plan had added, which a repeated `apply` no longer knows.

**Test.** `UptakeTest`.

**Cost and limits.** Each host's command asks every node once. A node that is silent then is not waited for.
