# A running spare gateway that misses a rotation keeps the retired key

**Found by** a model-run outside test, from a limit of [the fix for arriving gateways](ops-plan-taken-back-keeps-retired-key.md).

**How it showed.** A spare gateway served on a host with no other node, and was frozen during `rotate token` and `--retire`. Both exited 0. When it woke, the retired key paid there and the new one got 401. `status` did not name it.

**Cause.** `Rotation.matters` takes a silent spare for a stopped one, and a gateway in service checks its key only when it starts.

**Tried on paper.** Waiting for silent spares brings back [the rotation that cannot finish](backup-rotate-blocked-by-spare.md).

**Fix.** A gateway that is a spare, or not in service yet, repeats its `TokenKeyCheck` every second. A confirmation holds for 5 s from the question (`TokenKeyLease`), and without one it refuses with 503.
Another key ends the lease but not the process, so the gateway serves again once its host has caught up. Once it is an ordinary gateway, the next confirmation holds for good. Ordinary gateways, and clusters whose gateways and store share a machine, ask no more than before.

**Test.** `RotationTest.aSpareThatSleptThroughARotationJudgesNoTokenUntilItsHostHasTheKey` failed before. Its first draft did not wait for the spare to be ready, and failed for that. The script holds, and so does its control.

**Cost.** Three console questions a second from such a gateway, and a reading of the clock for each of its requests. When it hears no store group for 5 s, it refuses everything, and for a moment after a pause of that length.

**Limits.** A quick `--retire` [waits for the lease to end](ops-woken-arrival-takes-retired-key.md). There is none while the replicas that answer are of 0.4.0.
A spare that has the new key keeps the previous one until its own host retires it, as any gateway does.

**Since [the control group](../control-group.md).** A spare follows the view like any gateway now, and the store refuses a retired key. The script went with the old mechanism, and `RotationTest.aSpareThatWasStoppedForOneRotationAndFrozenForAnotherCatchesUpByItself` has its case.
