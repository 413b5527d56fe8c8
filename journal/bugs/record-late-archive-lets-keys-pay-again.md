# A second history began while the archive was out of reach

**Found by** a model-run search for the ways into [the fork that `accept-loss` cannot merge](../catching-up-from-the-archive.md#a-group-that-has-gone-another-way).

**How it showed.** A cluster's whole folder went back to a copy, and started before its archive was mounted. A key that the archive had as paid was `open`, and paid again.

**Cause.** A restarted group gave the archive 3 s, also where it was the only witness that could not have gone back too.

**Fix.** The control group's leader says whether it has had a mark from the group itself, or only from its disk. In the second case the group takes no new key until it has read the archive, which it tries every 5 s. `accept-loss` ends that wait, as it does the wait for the control group.
A group without a mark does not wait, so a restored cluster starts although its archive is lost. `up` applies an edit of `archive` before it waits for the store, which would otherwise look in the old place.

Always waiting was rejected: a control group that ran through the restart knows a later mark than the archive.

**Cost.** Availability. A cold start while the archive is down serves only settled keys until the archive is back or an operator acts. So does a restart of two replicas of a group together with [the control group's majority](store-control-election-makes-group-await-archive.md). Under a control leader of an earlier release, the wait is still 3 s.

**Tests.** In `MarkTest`, `afterAColdStartNoSecondHistoryBeginsBeforeTheArchiveIsRead` and `theOperatorEndsTheWaitForAnArchive`, and the script of this name in `harness/finds`.
