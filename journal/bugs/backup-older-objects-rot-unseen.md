# Damage to the backup's older objects went unseen

**Found by** a model-run reading of the manual's own caveat.

**How it showed.** A wrong or missing chunk or piece from before the latest base raised no alert. The operator learnt of it only when a restore to that time failed.

**Cause.** [The scrub](../damaged-backup-objects.md) read only what the latest time needs.

**Fix.** After each pass it reads one older base, and the log from there to the next, in turn. It logs the first damage of each base once, with the times at risk, and `BackupDamaged` fires. What retention deletes meanwhile is no damage.

**Tests.** `ShippingTest.theScrubAlsoFindsWhatOnlyEarlierTimesNeed` and `whatRetentionDeletesUnderTheScrubIsNoDamage`.

**Cost.** The average rate of requests is the same, so damage to the latest objects can wait 7 hours, not 3.6. A week's objects take about two days. Both are calculated. A new leader reports old damage again.

**Left.** The cluster has no second copy, so it mends nothing there. A deleted base is not noticed, since the one before stands in for it; if it was the oldest, it looks like retention's work.
