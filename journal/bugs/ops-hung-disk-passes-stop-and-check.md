# A replica whose disk hung counted as sound

**Found by** a model-run outside test of the operator's tools.

**How it showed.** With one follower's syncs hanging, `stop` of the other follower exited with 0 and halted the shard. `status --check` went on passing while nothing was paid.

**Cause.** `disk_failing` was true only after an error. The follower still answered, and applied from memory, so it had no lag.

**Fix.** [The guards commit a trial write](../guards.md), and count only replicas that have stored it. A write that hangs for 5 s sets `disk_failing`, and so the alert. The check also fails for a shard whose replicas are disputed, which it used to pass.

**Tests.** `GuardsTest.besideADiskThatHangsNoOtherReplicaIsStoppedAndASecondFailsTheCheck`, `CheckupTest`.
