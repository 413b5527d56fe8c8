# A rotation skipped a host that an unfinished `apply` was adding

**Found by** a model-run outside test.

**How it showed.** `apply` was killed on a new host once it had launched a gateway. On the first host, `rotate token` and `--retire` exited 0, and `status` named no key. The repeated `apply` put that gateway into service: it gave 201 to the retired key and 401 to the one in use. A rotation of the link key cut the new host off.

**Cause.** `rotate` asked only the nodes that are in force. So did `--retire`, and the check in `status` for a missed retirement.

**Fix.** All three also ask the map's arrivals, by the same rules as other nodes. An arrival of this machine counts only if its own process runs, since a node that is moving shares its name with the old process.

**Tests.** `KeyRotationTest.aHostThatAnUnfinishedChangeIsAddingIsWaitedFor` failed before, for both keys. The script holds, also with `--link` and `--control`. The arrivals in `--retire` and `status` have no test of their own.

**Cost.** A silent new host now holds up a rotation as one in force does, until it answers or the plan is taken back.

**Not done.** `apply` still compares no keys when it puts a running gateway into service. It relies on the rotation having asked that gateway.

**Left over**, from a second tester: [a silent store group that is only arriving](ops-rotate-skips-arriving-group.md), [replicas of a growth that was taken back](ops-plan-taken-back-leaves-replicas.md), and [`rotate link` after a move to a dead host](ops-rotate-link-after-move-to-dead-host.md).

**Since [the control group](../control-group.md).** The store itself refuses a retired key now. The script went with the old mechanism, and `RetiredKeyTest` has its case.
