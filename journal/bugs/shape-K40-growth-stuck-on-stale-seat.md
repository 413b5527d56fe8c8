# After a growth was taken back, the next was stuck on an old record

**Found by** a model-run outside test, who deleted the data folders of a growth that was taken back. The next growth waited 3 minutes, and said that the new shard had run before.

**Cause.** `seats/NAME` and the node's log outlived the plan, and either kept the next node of that name from beginning empty.

**Fix.** A further group may begin whenever the map has it as planned, since it gets slots only once it is in force. See [the permit](record-K4-copied-folder-founds-again.md) for a cluster's first groups.

**Test.** `FoundingTest.aFurtherGroupBeginsAsOftenAsItIsPlannedAndNeverOnceItIsListed`. The script needs fewer than 16 cores, or `apply` launches the nodes together and never prints the line that it waits for.
