# A second restore before `accept-loss` found no cut, or passed over a cluster

**Found by** a model-run review of the code. The second form showed while the first was being reproduced.

**How it showed.** A cluster was restored with one group behind, started, and lost again before `accept-loss`. With group 1 behind, `restore` said that the archive has no cut, and did not name the earlier cluster, which has one.
With group 0 behind it took the earlier cluster unasked, and a write that the later one had confirmed was `open`.

**Cause.** [A group with lost history ships nothing](ops-no-backup-before-accept-loss.md), so the later cluster has no cut. And a cluster's times were taken from group 0 alone until that had shipped a view, so without one it counted as the oldest.

**Fix.** Until then, its times are those of the groups that have shipped. If the latest cluster has no cut, `restore` lists the clusters, and the operator gives up its writes with `--cluster`.

**Cost.** That restore needs `--cluster`.

**Test.** `CutChoiceTest.aRestoredClusterWithoutACutNeitherHidesTheEarlierOneNorIsPassedOver`.
