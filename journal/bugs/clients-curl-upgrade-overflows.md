# `curl --http2` failed on long answers

**Found by** a model-run outside test.

**How it showed.** With curl 7.88, 123 of 300 fetches of `/openapi.json` over `Upgrade: h2c` ended with "connection buffer size is too small".

**Cause.** The whole answer, of 34 KB, followed the 101 at once. HTTP/2 allows that, but curl takes only 32 KiB along with the 101.

**Fix.** After an upgrade the gateway sends 16 KiB of body at most, until the caller's first `SETTINGS` shows that it has switched. All of 300 fetches then passed.

**Test.** `UpgradeTest.littleFollowsThe101UntilTheCallerHasSwitched`, which failed before.

**Cost.** One round trip, if the first answer on an upgraded connection is over 16 KiB.
