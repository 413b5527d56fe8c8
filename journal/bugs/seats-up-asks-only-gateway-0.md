# `up` on a host without a gateway asked only `gateway-0`

**Found by** a model-run outside test: with that gateway down, `up` on a store host failed after 3 minutes, though the cluster took writes.

**Cause and fix.** `Readiness` took the first gateway of the map. It now asks them all, and is content with one that reaches every shard.

**Test.** `ClusterFolderTest.aStoppedHostCannotChangeItsPortsAloneAndComesUpThroughAnyGateway`. **Cost.** More look-ups while a cluster starts. A gateway that is silent, not dead, delays each round by 10 s.
