# A host that a rotation had skipped could keep a gateway from serving

**Found by** a model-run outside test, trying to break [the fix that makes a gateway wait](unconfirmed-token-key-serves.md), which caused it.

**How it showed.** One replica's host had missed a rotation, and another was down. The group served, but a restarted gateway answered 503 to everything.

**Cause.** One replica agreed and one objected, and nothing said which was behind. This tie had been seen and thought too rare; but a skipped host stays so, and then it takes only one fault.

**Fix.** A rotation notes the fingerprint of the key that it replaces, in `replaced-token-keys`, and the gateway's question carries those. A replica whose key is among them does not object.

**Test.** `RotationTest.aHostThatNeverGetsTheKeyStopsNeitherTheRotationNorAGateway`, now with a replica down, failed before.

**Limit.** A gateway's host that was given its key files by hand, without that file, still needs two replicas that agree.

**Since [the control group](../control-group.md).** Keys are in the control group's log now, and no node reads a token key from a file. The script went with the old mechanism, and `RotationTest.aHostThatWasDownForARotationStopsNothingAndRevivesNoKey` has its case.
