# `apply` reported success for a plan that was taken back

Found by a model-run outside test. One host's `apply` waited for a new node, and another host applied the old topology. The first said that the cluster had its topology, and exited 0.

**Cause.** The plan was compared inside the loop only. A map whose arrivals were taken back ended the loop just as one whose arrivals had come.

**Fix.** Every map that the loop reads is compared, and the command ends by comparing one that a majority of the hosts confirms as the newest.

**Test.** `ApplyTest.failsIfItsPlanIsTakenBack`.

**Cost and limits.** One more round of questions at the end of `apply`.
