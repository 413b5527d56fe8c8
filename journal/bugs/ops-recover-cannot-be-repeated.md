# `recover` could not be repeated once it had handed out its charter

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Of three hosts, two had lost their control members. The host that ran `recover` crashed just after the others had the new identity. On either remaining host, `recover` then exited 2 with
"has never been part of a running cluster", though `status` advised that very command. If the crashed host stayed lost, no command was left.

**Cause.** A charter is not founded until its member has made the first entry, and the command turned down every such view. That check was meant for folders from `init`.

**Fix.** A charter with a predecessor is of a cluster that has run. The control group's own code already allowed a recovery from one that never began. If the charter's member starts and leads after all, the command says that no recovery is needed.

**Test.** `RepairTest.aRecoveryThatEndedWithItsCharterCanBeRepeated` failed before.

**Limit,** from the code. As after any two recoveries in a row, a host that missed both cannot join, and the archive tells apart only the side that the second left behind.
