# One host without the archive stopped its group after a cold start

**Found by** a model-run check of [the wait for the archive](record-late-archive-lets-keys-pay-again.md), which caused it. No release has it.

**How it showed.** Three hosts started cold, and the leader's lacked the archive's share. Checkouts still got 503 after 60 s, though a follower had the share.

**Cause.** Only a leader reads the archive, and nothing made one that could not give way.

**Fix.** While its group is in doubt, a replica whose read failed counts as unfit to lead, so it hands over. It keeps trying as a follower, so the first host that gets the archive back ends the wait. A first read that is silent for 10 s counts as failed. Later ones do not, or a slow archive would outlast every term.

**Cost.** Two more elections in a group of three whose archive is down on every host.

**Tests.** `MarkTest.afterAColdStartItIsEnoughThatAFollowerGetsToTheArchive`, and the script of this name in `harness/finds`.
