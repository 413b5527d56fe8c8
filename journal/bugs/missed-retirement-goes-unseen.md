# A gateway host that missed a retirement went unseen

**Found by** a model-run outside test, from the code. The test below reproduced it.

**How it showed.** After `--retire` on one of two gateway hosts, the other still took the old key, and `status` said nothing.

**Cause.** Keys are compared for whether they can serve side by side, which these can. Each host retires for itself, as the docs say.

**Fix.** `status` on a host that has retired the key names each host whose gateway still accepts it, and the command. That gateway takes the key until the command is run there: no command changes another host's secrets.

**Test.** `RotationTest.aNewKeyWaitsUntilEveryHostHasIt`, which failed before.

**Cost.** `status` asks one gateway of each host once more.
