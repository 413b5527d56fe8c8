# `backup` on a stopped folder read its running copy

**Found by** a model-run outside test, from a lead in the code: the nightly backup of a stopped folder took its running copy's data, and replaced the good backup with it.

**Cause.** `backup`, `books`, `accept-loss` and `rotate` never checked whose nodes answered on the folder's ports.

**Fix.** They open the folder through the [same check](seats-folder-takes-map-of-its-copy.md) as every other command, and exit 2.

**Test.** `ClusterFolderTest.aCopyOfARunningClustersFolderNeverActsOnTheOriginal`.
