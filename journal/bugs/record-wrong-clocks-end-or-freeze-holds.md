# A wrong clock ended all holds, and then stopped time

**Found by** a model-run outside test with libfaketime. A model-run review had suspected the second part.

**How it showed.**

1. One replica of six was a day ahead, and led its group. After a 4 s pause of that group, holds of an hour expired in every group.
2. A clock was 50 minutes ahead for 5 s. Afterwards a hold of 2 s could be captured after 25 s, and abandoned reservations kept their units, so that a buyer got a final `out_of_stock`.

**Cause.**

1. What a leader knew of the other clocks was dropped with their reports, after 2 s. A leader that woke had only its own.
2. A group's time is the greatest that it has seen, so it stood still until the clocks caught up.

**Fix.** `GroupClock` keeps each replica's offset from the steady clock for good. And it lets a time that is ahead of the clocks pass at half speed. Both are in the leader alone, so no stored data changes.
At full speed the clocks would never catch up, and groups that pass their times to each other could push them ahead.

**Test.** `GroupClockTest`, which needs the new constructor. So only the outside test's two scripts were seen to fail before, and both now hold.

**Left,** for steps that last over 10 s; shorter ones are [now ridden out](../clocks.md). If most of a group's clocks jump ahead, holds still end early, and events are misdated for twice the step. Holds made in that time last up to twice as long.
