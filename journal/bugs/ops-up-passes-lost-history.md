# `up` said "Taking writes" beside a group that had lost history

**Found by** a model-run outside test.

**How it showed.** On three hosts, `up` exited 1 only on that of the group's leader. The others exited 0, while every checkout got `history_lost`.

**Cause.** `Readiness` let such an answer pass, to name the loss later, and then asked only the leaders on its own machine.

**Fix.** It remembers the groups that answered so. If no leader here names a loss, it asks them once more through a gateway, and fails if they still do.

**Test.** `StoreHostTest.upNamesALossOnAHostWithoutTheGroupsLeader`, which failed before, and the script.

**Cost.** None. A store host whose token key the gateways do not take cannot ask, and still names only its own leaders' losses.
