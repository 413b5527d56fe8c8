# A store host that a rotation had skipped kept the others from starting

**Found by** a model-run outside test.

**How it showed.** A rotation of the token key went on without a silent store host, as it may. After a power cut that host started first. `up` and `run` on the others exited 2, and advised putting the old key back.

**Cause.** `Conformity` held any witness's other token key against the folder, and no other witness was running. The gateways' own check had [learnt better](seats-skipped-host-blocks-gateway.md); this one had not.

**Fix.** A node other than a gateway that lacks the folder's key, and has one that the folder has replaced, is behind. It stops neither a start nor the wait of `up`. `status` still names it.

**Test.** `RotationTest.aStoreHostThatARotationSkippedKeepsNoOtherHostFromStarting`, which failed before, and the script.

**Cost.** None.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
