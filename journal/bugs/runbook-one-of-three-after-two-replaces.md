# No way on from a survivor that missed two changes of seat

**Found by** an independent tester, following the runbook.

**How it showed.** `store-0` was away while `store-1` and then `store-2` were replaced. Both their disks were then lost. After "Go on from one replica of three", all three stayed `rejoining`,
and `replace --accept-loss` of either seat said to finish with the other first.

**Cause.** The survivor's log has the earlier holders of both seats as its members. The map has forgotten them, so no process can report as either. `DeclaredLoss` does without one member, and `Survivors` refuses a second.

**The attempt.** `Survivors` was made to let such a `replace` through. The script then waited for a leader for 30 s at each seat, and the shard stayed down: a replica keeps one declared loss, and still awaits the other member.

Two further ways were rejected on paper, and not built:

- Excusing both. The survivor is then one voter of three, so it must write a membership by itself. That has no replica in common with the pair that went on, which may only be away. The group could split.
- Giving the seats their old numbers back. Fencing rests on no number being used twice, and the earlier holders' disks may still exist.

**Still open.** Only a restore ends it, unless the newest data is found. The runbook says so, and so does `replace` in place of the circular advice (`SurvivorsTest.twoSeatsWhoseMembersAreForgottenDoNotReferToEachOther`, which failed before).
[The script](../../harness/finds/runbook-one-of-three-after-two-replaces/run) shows the outage.
