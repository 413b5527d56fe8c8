# `down` skipped the last upload, and one damaged base cost a day of cuts

**Found by** a model-run reading of the manual's limits.

**How it showed.** A restore after `down` lacked up to the last 2 s of writes. A wrong piece failed every restore from its base's time to the next base, although the base before and the log were whole.

**Cause.** Replicas stopped without regard to their backup. A restore tried only the latest base.

**Fix.** Once the callers have drained, `down` waits until each leader has shipped a later entry. A replica could not do that as it stops: the round needs a tick, and the followers stop at the same moment. A restore goes back to earlier bases of the same timeline.

**Cost.** With an archive, `down` takes up to 2 s longer, or 4 s if the archive fails.

**Limit.** A chunk that is destroyed after the replicas have cut their logs has no other copy, and neither has the oldest base.

**Test.** `ArchiveMoveTest`, `ShippingTest.anEarlierBaseStandsInForADamagedOne`.
