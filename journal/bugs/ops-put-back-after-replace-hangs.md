# The newest data could not be put back after a `replace`

**Found by** a model-run outside test of the operator's commands.

**How it showed.** A group lost history when `store-0` was replaced, and then that disk turned up. With its data put back, every replica stayed `rejoining` with `awaits=replica 0`.
`status` advised `replace replica 0`, which is no command, and `replace store-0` was refused with or without `--accept-loss`. 3 of 3 runs.

**Cause.** The data names a member that the view has dropped, so it can neither report nor be declared lost.
[`ForgottenMembers`](runbook-one-of-three-after-two-replaces.md) mends that, but did so only if most members were forgotten. After a cold start, one of three is enough to stop a group.

**Fix.** `replace` starts a seat's holder again under the forgotten id as soon as one of three, or two of five, are forgotten. It needs no `--accept-loss` if a replica has [every applied write](ops-replace-races-watermark.md).
A holder that the data names too is left alone. `status` gives that command, always with the flag, and names no replica that is not a node.

**Rejected on paper.** Counting every dropped replica as lost. A repair drops replicas too, and no operator has then said that the others' disks are not old.

**Test.** `SecondLossTest.theNewestDataServesAgainThoughItIsFromBeforeAReplace` and `olderDataFromBeforeAReplaceServesOnlyOnTheOperatorsWord`. A simulated replica is now ready only once it has rejoined, like a real one.
On real processes, all 20 acknowledged keys were `applied` again. Groups of five were not run.

**Cost.** The group waits for that one command.
