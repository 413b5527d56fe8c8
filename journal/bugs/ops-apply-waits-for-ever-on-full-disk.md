# `apply` waits for ever for a replica on a full disk

**Found by** a model-run outside test of the operator's commands.

**How it showed.** The replica began its copy again and again, and only its own log said why.

**Cause.** By reading, a copy that is under way counts as progress, whether or not it advances.

The control group had the same blind spot. The replica answered its leader, so a repair stayed on a full disk for good, beside hosts with room.

**Fix.** A copy to a disk that reports `disk_failing` is no progress, and `apply` names that disk. For the control group the time counts towards `repair_after`. The seat then goes to a host on which it has not failed, and the full host gets no replica for balance until the next `apply`.
Without those two rules, a seat would pass between full hosts for ever. If no other host may take the seat, the copy goes on, and ends once there is room.

**Cost.** If the seat goes back to the host that it was leaving, it is copied there once more, since no group takes a predecessor back.

**Test.** In the control group's `RepairTest`, `aRepairThatIsStuckOnFullDisksMovesOnToAHostWithRoom` and `anApplyStopsEveningOutTowardsAFullDiskAndTheNextTriesAgain`. The script of this name in `harness/finds` has the command's side.
