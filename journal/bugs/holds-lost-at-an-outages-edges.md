# A merchant who kept trying lost a hold at the edges of an archive's outage

**Found by** a model-run reading of the manual, which had both cases as caveats.

**How it showed.** A leader takes 2 s to tell a silent archive from a slow one, and a hold that fell due meanwhile expired. And replicas that were restarted just when the archive was back had forgotten that they had waited for it.

**Fix.** From format 8, a leader names a merchant in the log as soon as it turns it away, as `unjudged`. Its holds then last until the verdict. A hold gains at most 4 s that way, however often it happens, so a slow archive cannot keep shoppers' money held.
A replica that waits for the archive leaves a file, until the reprieve is logged or five minutes old.

**Tests.** `ArchivedHoldsTest.aHoldLastsUntilItIsKnownWhetherTheArchiveIsDownAndNoLonger`, `ArchiveSilenceTest.oneWhoIsTurnedAwayIsNamedAtOnceWhileItsReadGoesOn` and `KeptOutTest.aWaitOutlastsARestartUntilItsReprieveIsLogged`.

**What lost.** Holding back ticks needs no format. But the backup and the cuts log ticks too, and one merchant would have delayed every expiry and the feed.
