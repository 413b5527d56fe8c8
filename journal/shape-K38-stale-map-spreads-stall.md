# After apply is killed in a growth, one group's stall spreads

**Found by** an independent tester.

**How it showed.** With the new group frozen, over 40% of the checkouts within the healthy group took over 250 ms.

**Cause.** Only `apply` writes a move's result into the map, and a gateway knows only the map. It files both groups' calls under one route until `apply` is run again.

**Still open.** No fix has been tried. `harness/finds/shape-K38-stale-map-spreads-stall/run` shows it.
