# Open: a growth hangs after an earlier one was given up

**Found by** a model-run check of [the refusal to catch up across a growth](ops-rollback-across-growth.md), on real processes.

**How it shows.** A cluster's folder goes back to before a growth, and `accept-loss --give-up` goes on from there. The next `apply` of two groups waits at "store group 1 is founding". A second `apply` asks for `accept-loss`, which says that there is no group 1. Group 0 serves throughout, and no payment is lost.

**Cause.** The control group has gone back too, so it uses the number 1 again. The new group finds the evidence of the old one's writes, and reports lost history. `accept-loss` knows no group that is still founding.

**Way out.** `apply` the smaller topology, and then the larger one. That group gets the number 2.

**Not tried.** Having `--give-up` skip the numbers that the archive's view has used.

**Test.** The script of this name, which is expected to fail. `--twice` takes the way out.
