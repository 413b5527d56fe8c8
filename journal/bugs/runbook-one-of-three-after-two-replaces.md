# No way on from a survivor that missed two changes of seat

**Found by** a model-run outside test, following the runbook.

**How it showed.** `store-0` was away while `store-1` and then `store-2` were replaced. Both their disks were then lost. After "Go on from one replica of three", all three stayed `rejoining`,
and `replace --accept-loss` of either seat said to finish with the other first.

**Cause.** The survivor's log has the earlier holders of both seats as its members. The map has forgotten them, so no process can report as either. `DeclaredLoss` does without one member, and `Survivors` refuses a second.

**The attempt.** `Survivors` was made to let such a `replace` through. The script then waited for a leader for 30 s at each seat, and the shard stayed down: a replica keeps one declared loss, and still awaits the other member.

Two further ways were rejected on paper, and not built:

- Excusing both. The survivor is then one voter of three, so it must write a membership by itself. That has no replica in common with the pair that went on, which may only be away. The group could split.
- Giving the seats their old numbers back. Fencing rests on no number being used twice, and the earlier holders' disks may still exist.

**Fix.** With [the control group](../control-group.md), the second way became safe. A process is now fenced by its node's id, which links sign, and no longer by its replica's id alone.
So `replace --accept-loss` starts the two seats' holders again, as new nodes with the replica ids that the data names (`ForgottenMembers`). It does so only if every replica answers, none leads, and all that have data name the same members.
The pair that went on therefore cannot be serving elsewhere. `status` names the command. `RepairTest` has the case, and so does [the script](../../harness/finds/runbook-one-of-three-after-two-replaces/run).
