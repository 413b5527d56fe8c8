# A gateway that was down during a retirement goes on taking the key

**Found by** a model-run outside test, from the code, and then reproduced in 2 of 2 runs.

**How it showed.** A gateway's host was down during `rotate token --retire`. When it returned, a checkout signed with the retired key got 201 there.

**Cause.** `KeyPrints.fit` ignores a key that a gateway accepts beyond the cluster's.

**Fix.** A starting gateway already asks the store's hosts about its key. One whose host has replaced the gateway's outgoing key, and no longer accepts it, now says so, and the gateway stops accepting it before it judges any token.

That a host merely lacks the key is not enough: it may have been given only the current one. Ending the gateway was rejected, since one that restarts between two hosts' `--retire` would stay down.

**Test.** `RotationTest.aGatewayWhoseHostMissedARetirementDoesNotTakeTheOldKey`, and the script.

**Cost.** None in speed. A gateway that keeps running still needs the command on its own host.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
