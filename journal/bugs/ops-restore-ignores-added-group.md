# A restore drops a group that was added while group 0 was behind

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Group 0 could not reach the archive, and group 1 was added and archived its log. `restore` made a cluster of one group and gave no warning. All of group 1's payments were open again.

**Cause.** `ArchivedCluster` took the groups from group 0's last archived view alone.

**Fix.** It also looks at every later group. Folders cannot be listed, so each group leaves an empty `CLUSTER/groups/GROUP`. For archives without those it follows the groups' views, and tries the next number.
Trying all 4,096 numbers was rejected: that is over 12,000 calls to a bucket for each cluster in it.

The check that the latest cluster has all that the archive has of earlier ones had a like fault: it counted only cuts of all groups. It now counts the cut that `restore` would take.

**Tests.** `CutChoiceTest.aGroupThatWasAddedAfterTheFirstGroupsLogEndsIsRestored`, and the script of this name in `harness/finds`.

**Cost.** One more empty object for each group. In an archive that an earlier release wrote, a group is still missed if no archived view names it and the number before it archived nothing.
