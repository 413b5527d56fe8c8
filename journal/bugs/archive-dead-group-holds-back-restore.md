# One dead group makes a restore lose the other groups' writes

**Found by** a reading of [the design of continuous backup](../continuous-backup.md).

**How it showed.** With one group's log ending at 200 s and the other's at 900 s, `restore` offered only 200 s.

**Cause.** A cut was a time that every log had passed. Nothing shows that a dead group's log in the archive is complete, and mostly it lacks up to 2 s.

**Fix.** A group whose log ends over 10 s before the cut is restored to its own end, and the cut is made among the others. That is a cluster in which one group has gone back, which `accept-loss` already mends.
The restore marks that group as having lost history, by an empty parcel that recollects a send which it never made. Comparing credits would not do: a lost reservation leaves no trace in them, and its units would be sold twice.

A cut that calls itself consistent was rejected: the others may hold credits from the group's last 2 s. Having the followers ship does not help either when all three are down.

**Tests.** `CutChoiceTest.aGroupThatIsDownHoldsNoOtherBack` and `ShippingTest.aGroupThatWasDownComesBackAsItsLogEndsAndKnowsOfItsLoss`.
On real processes, group 0 was frozen for 43 s under load, and then all stores were killed. The restore had all 1,380 payments of the outage, and lacked 9 of 1,829, from the last 0.25 s before the freeze. The books balanced.

**Cost.** Such a restore needs `accept-loss` after `up`, and says so. Where a log ended 10 to 30 s early, `restore` used to take all groups back without asking; `--to` still does that.
