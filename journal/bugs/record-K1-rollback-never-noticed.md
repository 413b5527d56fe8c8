# A rollback without a witness was never noticed

**Found:** It was a listed limit. A model-run outside test showed it.

**How it showed:** All three disks of a group went back over 20 checkouts within that group. `up` and `books` exited 0, and a key was paid again.

## Cause

Groups remembered only the credits that passed between them.

## Fix

A shard that has changed since its last send offers its relay an empty send to another shard (`Testimony`). From there on it is a send like any other, so nothing new is stored, and 0.4.0 applies it alike. Slots that arrive in a move count as a change, so the rollback of a growth's target is reported too.

That left what no other group has heard of: the rollback of a cluster with one group, of all groups together, or of a group's last half second. [Watermarks](record-K1-only-group-rolled-back.md) now cover those.

The script that showed the bug could not take `history_lost` for an answer to a look-up. It now can, and also fails on any `open`.

**Test:** `LostHistoryTest.theLossOfAWriteThatConcernedNoOtherShardIsFoundOutToo` and `aTargetThatGoesBackToBeforeAMoveIsFoundOut`; `SettlementTest.aWriteWithinOneShardIsFollowedByOneSendToAnother`, of the tiers.

**Cost:** At most one send at each pull, so about five a second for a shard, and none when it is idle.
