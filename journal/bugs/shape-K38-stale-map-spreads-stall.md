# After apply is killed in a growth, one group's stall spreads

**Found by** a model-run outside test.

**How it showed.** With the new group frozen, over 40% of the checkouts within the healthy group took over 250 ms.

**Cause.** Only `apply` writes a move's result into the map, and a gateway knows only the map. It files both groups' calls under one route until `apply` is run again.

**Fix.** While some group has fewer slots than its share, a gateway asks one such group a second for its table (`SlotWatch`), and lays the answer over its map.
Tables merge in any order, so a late answer does no harm. A gateway's `status` has `shards`, the number that it queues calls for.

**Test.** `GrowthTest.aGatewayLearnsOfAMoveThatNoCommandSawEnd`, which failed before.

**Cost.** During a growth, up to three console connections and one log entry a second for each gateway. None otherwise. A gateway that cannot reach the store has only the map, as before.
Considered and dropped: letting a store node write the map, which would make it a proposer.
