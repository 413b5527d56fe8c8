# A repair bred replicas if their start took longer than `repair_after`

Found by a model-run outside test of five replicas, with `repair_after: 4s` on four busy cores. Eight minutes after a fault of 3.5 s there were dozens of processes for one seat, and most payments were shed.

**Cause.** A successor counts as missed from the moment that it is named. One that was given up still starts and copies, and is stopped only once the newest has the seat. Each slowed the next one's start.

**Fix.** Each successor that was given up doubles the wait for the next, up to 256 times. So their number grows with the logarithm of a start's length.

**Not chosen.** Stopping an abandoned successor at once: its group may have just given it a vote that the control group has not heard of.

**Cost.** If two successors in a row really die, the third is named after twice `repair_after`.

**Test.** The control group's `RepairTest.aRepairEndsThoughEverySuccessorIsSlowerToStartThanTheWaitForIt`: 11 repairs and no end before, and 3 now.
