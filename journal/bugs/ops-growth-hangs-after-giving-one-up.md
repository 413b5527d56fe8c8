# A growth hung after an earlier one was given up

**Found by** a model-run check of [the refusal to catch up across a growth](ops-rollback-across-growth.md), on real processes.

**How it shows.** A cluster's folder goes back to before a growth, and `accept-loss --give-up` goes on from there. The next `apply` of two groups waits at "store group 1 is founding". A second `apply` asks for `accept-loss`, which says that there is no group 1. Group 0 serves throughout, and no payment is lost.

**Cause.** The control group has gone back too, so it uses the number 1 again. The new group finds the evidence of the old one's writes, and reports lost history. `accept-loss` knows no group that is still founding.

**Fix.** The control group already gave up a founding group that had lost a founder, and went on with the next number. It now does the same with one that reports lost history, provided that it has no slots and every other group is trusted.

**Rejected on paper.** Having `--give-up` raise the next number above the archive's. That needs a new request to the control group, and helps neither a cluster that has already given up, nor one whose archive was out of reach then.
It must also wait for the last group's acceptance, or the next `accept-loss` would no longer see that the archive's state [does not fit](ops-rollback-across-growth.md).

**With the archive down.** A new group waited only 3 s for the archive. It then got slots under the old number, and stopped when it read the old mark: on real processes, with 896 slots moved, and `apply` failed after three minutes.
Now a group that has yet to begin waits for the archive if any group's mark is of a term that only an accepted loss reaches. Making every new group wait would stop a growth just when an outage of the archive fills the disks.
The price is that a cluster which has ever accepted a loss cannot grow during such an outage.

**Tests.** In `FolderGoneBackTest`, `aGrowthThatIsGivenUpHasItsWritesListedAndCanBeMadeAgain` and `aGrowthWhileTheArchiveIsDownDoesNotReuseTheNumberOfAGroupThatWasGivenUp`.
