# apply does not start its own machine's nodes if they hold most replicas

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** On a store host whose nodes were down, `apply` exited 2 and advised `--without` that very host.

**Cause.** `Reshaping.run` needs a majority, even for a change of nothing, before `Steps` starts the local nodes.

**Fix.** A host's votes are files in its folder, so the command casts them itself if a majority needs them and no node of its host answers (`Canvass`). It does so only in a folder that
has run one of those seats, on a machine that has their address. A fresh copy that is to take over the host's name has no vote.

**Test.** `StoreHostTest.applyStartsTheReplicasOfItsOwnMachine`, which failed before.

**Cost.** None. Considered and dropped: starting the nodes before the vote. They would have had the old settings, so replicas that had run out of heap would
die again before `apply` could give them more. A refused `apply` would also have started nodes.

**Since [the control group](../control-group.md),** `apply` leaves alone what `stop` has ended. The script had used `stop` to stand for a restart of the machine, and failed for that reason. It now kills the processes.
