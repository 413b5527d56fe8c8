# An election reset the backup's lag

**Found by** a model-run outside test of operations.

**How it showed.** After 71 s without an archive, a new leader reported a lag of 6 s. `BackupBehind` resolved, and a group that changed its leader every minute would never have alerted.

**Cause.** Each leader counted from its own election. One that waited for the archive after a cold start reported 0.

**Fix.** The leader tells its lag in the state report that it sends twice a second, and followers count on from that. While it is over 10 s, each replica also keeps its beginning in a file, for a restart of all. Any leader reports it, even one in doubt.

**Rejected on paper.** A field in the log would need a new format, and a restored cluster would inherit it. Taking the least lag that any replica tells would gain the link's delay at each echo. A file that is always there would make every cluster that was stopped overnight alert at its start.

**Test.** `ContinuousBackupTest.theLagOutlastsAnElectionAndARestartOfAllAndEndsWithTheOutage`.
