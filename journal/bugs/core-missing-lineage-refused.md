# A replica without its lineage refused its own folder

**Found.** A model-run outside test cut the log of a follower and deleted `state/db/lineage`. The replica said that it held another history.

**Cause.** A missing file passed for data of a release before 0.4.0, though the folder had labels, which are written after it.

**Fix.** It is damage. If the log still begins at the first entry, a missing or damaged lineage is told again from it. Otherwise the folder is rebuilt, since the lineage also held the members.

**Tests.** `DataFolderTest.aLabelledStateWithoutALineage…` and `RepairTest.threeLostLineagesAreToldAgainFromWholeLogs`, seen to fail on the old code.

**Cost.** With a cut log it is a lost disk, even where 0.4.0 would have found an opening in common.
