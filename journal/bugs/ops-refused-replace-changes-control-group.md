# A refused `replace` had already changed the cluster

**Found by** a model-run outside test of the operator's tools.

**How it showed.** After a cold start without host c, `replace store-2 store-1` exited 2, and had declared control-2 lost.

**Cause.** Only the control group's leader can check the request, so the command first made that group go on without the lost host's member. It also added a new `--host` before any check.

**Fix.** Without a leader, the command leaves the control group alone if a named replica answers, or if `--host` breaks the rule on zones. It names the `replace` for the member instead. Before it adds a host, it has the leader try the request on a draft.

**Wrong guess.** That the members could elect a leader without logging the loss, and check the request then. The new leader logs the loss first of all.

**Limit.** Some refusals still need that leader, such as the one that asks for `--accept-loss`. The command then exits 1, and says that the control group has gone on. A new host's zone is checked only after the host is added.

**Test.** `HostsTest`, the control module's `ApplyTest`, and the script of this name.
