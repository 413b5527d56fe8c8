# `rotate link` waits for a replica that is moving to a dead host

**Found by** a model-run outside test, trying to break [the wait for arriving nodes](ops-rotate-skips-arriving-host.md).

**Not a bug.** A replica that has begun to take a seat may vote already, and its host may only be cut off. A link key that it lacks would shut it out, so the rotation waits, as for a host in force. It exits 1, names the node, and leaves the old key in use.
The operator decides that the host is lost: `apply` with the old topology says to give the move up with `replace`, and after that the rotation works.

**Test.** The script requires the refusal and that advice. It then requires that the old key is gone from every host, and that paid keys outlast a restart. It holds, also with `--control`.

**A blemish.** The refusal names the seat and not the host, although the seat's old holder answers.

**Since [the control group](../control-group.md).** The control group hands out link keys now, and uses one only when the hosts have saved it. The script went with the old mechanism, and `ControlGroupTest.aHostThatIsAwayForAWhileIsNotLockedOutByANewLinkKey` has its case.
