# An unreadable file in the folder stopped every cold start

**Found by** a model-run outside test.

**How it showed.** Root left a copy of a key in the folder of a service's user. After `down`, `up` exited 1 with "cannot sync".

**Cause.** Before the first launch `Launching` syncs every file of the folder, in case it has just been copied, and had to open each.

**Fix.** It leaves out files that it cannot read. The nodes run as the same user, so none of them can depend on one.

**Test.** `SetupTest.aStrayFileThatCannotBeReadStopsNoLaunch`, which failed before. It is skipped for a user who can read every file; the find's script covers that case.

**Cost.** None.
