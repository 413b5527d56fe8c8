# A lost segment that only a follower had was not sent again

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A replica was down while the others archived and dropped a segment, and the archive then lost it. The replica came back with the only copy, and 30 of 30 paid keys still got 503.

**Cause.** [Only the leader sent a segment again](archive-lost-segments-not-sent-again.md), since a follower whose folder is not the shared one would fill that and drop its copy.

**Fix.** A follower that is about to drop a segment sends it too, once it has seen the group's log grow in its archive. That shows the archive to be the leader's.

**Test.** `ArchiverTest.aFollowerSendsAgainWhatOnlyItHas`, `ShippingTest.aFollowerKnowsItsArchiveForTheLeadersOnlyOnceTheLogGrowsThere`, and the script of this name.

**Cost.** A follower reads one more byte for each segment that it drops.
