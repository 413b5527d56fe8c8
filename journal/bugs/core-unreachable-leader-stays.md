# A leader that callers could not reach kept its shard

**Found by:** A model-run outside test, who cut the leader's host from that of the other tiers.

**How it showed:** 0 of 450 checkouts were applied in 45 s, and all three replicas were ready.

## Cause

Nothing told a leader that callers were looking for it.

## Fix

A caller that finds no leader already pings every replica. Each replica now tells its peers which tiers do so. One that is told of a tier for 2 s, and hears no node of it, reports a long delay until it does (`Reachability`). The usual rule then moves the leadership, and keeps it from coming back.
Silence alone was rejected as the sign: a stalled ledger tier would move every leader.

**Test:** `HandoverTest.aLeaderThatOneTierCannotReachHandsOver`. It feeds the replica what the links would tell; only the find's script covers the links.

**Cost:** One small message to each peer twice a second, while a tier is searching.

## When only some nodes of a tier are cut off

That was left open at first: the leader stayed, and those nodes' calls were refused. The replicas now name the nodes that are searching. One that misses a node for 2 s reports a delay of 200 ms, which is enough to hand over to a replica that misses none.
It is less than that of a full disk or of a whole tier, so those still move the leadership to it. If each replica misses some node, the leader stays.

A node that has died is never heard again, so a miss is forgotten after five minutes. If the cut lasts, the leadership may then return to the preferred replica, and that node is refused for another 3.5 s.

**Test:** `HandoverTest.aLeaderThatOneNodeOfATierCannotReachHandsOver`.
