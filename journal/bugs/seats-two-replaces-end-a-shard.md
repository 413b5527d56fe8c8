# Two `replace` commands ended a shard

Found by a model-run outside test. Two replicas of a group were replaced by two commands, in turn or at once. The shard never served again, with all three disks whole.

**Cause.** The map forgets a replaced holder, and a group can do without one member only. The command compared only its own names, asked only that one other replica answered,
and did so before it had the map that it would change.

**Fix.** Replicas report their members with generations. `Survivors` takes the latest membership that any of them knows, and the seat is given up only if every other member answers as
that very holder. The command waits for a silent one without changing anything, and refuses while the group still counts on a holder that an earlier command gave up. It also refuses
when both holders of a moving seat are members, which would have ended the shard in the same way. The check runs on the version that the change replaces.

**Test.** `SurvivorsTest`.

**Cost and limits.** `replace` waits for a second replica before it changes the map, not after. A cluster in which 0.4.0 has already given up two seats is not repaired by this.
