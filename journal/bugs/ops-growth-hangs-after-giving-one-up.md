# A growth hung after an earlier one was given up

**Found by** a model-run check of [the refusal to catch up across a growth](ops-rollback-across-growth.md), on real processes.

**How it shows.** A cluster's folder goes back to before a growth, and `accept-loss --give-up` goes on from there. The next `apply` of two groups waits at "store group 1 is founding". A second `apply` asks for `accept-loss`, which says that there is no group 1. Group 0 serves throughout, and no payment is lost.

**Cause.** The control group has gone back too, so it uses the number 1 again. The new group finds the evidence of the old one's writes, and reports lost history. `accept-loss` knows no group that is still founding.

**Fix.** The control group already gave up a founding group that had lost a founder, and went on with the next number. It now does the same with one that reports lost history, provided that it has no slots and every other group is trusted.

**Rejected on paper.** Having `--give-up` raise the next number above the archive's. That needs a new request to the control group, and helps neither a cluster that has already given up, nor one whose archive was out of reach then.
It must also wait for the last group's acceptance, or the next `accept-loss` would no longer see that the archive's state [does not fit](ops-rollback-across-growth.md).

**Limit.** A new group waits only 3 s for the archive. If that is down during the second growth, the group gets its slots, and stops when it reads the old mark. `accept-loss --give-up` should then keep its writes, as for any second history. That was not tried.

**Test.** `FolderGoneBackTest.aGrowthThatIsGivenUpHasItsWritesListedAndCanBeMadeAgain`.
