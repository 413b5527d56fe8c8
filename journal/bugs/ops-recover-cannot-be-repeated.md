# `recover` could not be repeated once it had handed out its charter

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Of three hosts, two had lost their control members. The host that ran `recover` crashed just after the others had the new identity. On either remaining host, `recover` then exited 2 with
"has never been part of a running cluster", though `status` advised that very command. If the crashed host stayed lost, no command was left.

**Cause.** A charter is not founded until its member has made the first entry, and the command turned down every such view. That check was meant for folders from `init`.

**Fix.** A charter with a predecessor is of a cluster that has run. The control group's own code already allowed a recovery from one that never began. If the charter's member starts and leads after all, the command says that no recovery is needed.

**A fault of the first version,** found by a model-run check on real processes. The second `recover` exited 0, and then no store node or gateway could start: "the views show this node and its host in different clusters".
No node starts under a charter, so their views were two recoveries behind their hosts', and a view named only its own predecessor. The host that had missed both charters was refused too.
A charter that replaces a charter now also names that one's predecessor, under the same checks.

**Test.** `RepairTest.aRecoveryThatEndedWithItsCharterCanBeRepeated` failed before. It lets the first charter's member lead, so the second charter is left to `ControlGroupTest.nodesAndLateHostsFollowARecoveryThatReplacesAnotherOnesCharter`.

**Cost.** One optional field in the view, which an earlier release ignores.

**Limit,** from the code. If the first recovery's control group had begun, a host or a stopped node that missed both cannot join, as after any two recoveries in a row. The archive tells apart only the side that the second left behind.
