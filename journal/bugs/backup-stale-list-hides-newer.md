# A stale list hides the earlier release's newer backup

**Found by** a model-run outside check of earlier fixes.

**How it shows.** A cluster was upgraded, backed up, taken back to the earlier release, and backed up again, all into one folder. The new `restore` called that folder damaged.

**Cause.** Since 37696462, `backup-2.json` always wins, but the earlier release has deleted its blobs. That change stays, since without it the upgrade's only way back was deleted.

**Fix.** The list whose backup began later counts.

**Test.** `BackupFolderTest.aLaterBackupByTheEarlierReleaseCountsUntilTheNextOfThisOne` shows it.
