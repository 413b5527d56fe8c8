# A gateway whose plan was taken back comes into service with a retired key

**Found by** a model-run outside test, trying to break [the wait for arriving nodes](ops-rotate-skips-arriving-host.md). The code before it does the same.

**How it showed.** An `apply` launched a gateway on a new host, which then froze. The plan was taken back, the token key was rotated and retired, and the `apply` was repeated. The gateway woke, was put into service, and took only the retired key.

**Cause.** It never saw the map that lacked it, and the new plan has the same posting. A gateway checks its key only when it starts, and `apply` compares none.

**Fix.** A gateway that has missed a map, and is an arrival in the one that it gets, checks its key as at its start: it judges no token meanwhile, and ends if the store's hosts have another.
`apply` hands an arriving gateway the current map, and lists it only once it uses that map and has asked. The same holds for a gateway that slept through its removal from service.

**Rejected on paper.** A comparison in `apply` alone leaves the gateway running, with its port open. Checking again in gateways that are in service could end healthy ones in the middle of a rotation.

**Test.** `RotationTest.aGatewayThatSleptThroughItsRemovalAndARotationIsNotPutBackIntoService` failed before. The script holds, also with `--late` and `--control`.

**Cost.** `apply` may take one more turn of 0.3 s. An arrival that skips a map refuses requests for one round trip to the store.

**Limit.** Between waking and getting the map, the gateway [can still judge tokens by its old key](ops-woken-arrival-takes-retired-key.md), though it is not in service. A spare that is frozen through a rotation is not waited for, but [checks again](ops-rotate-skips-running-spare.md).

**Since [the control group](../control-group.md).** The store itself refuses a retired key now. The script went with the old mechanism, and `RetiredKeyTest` has its case.
