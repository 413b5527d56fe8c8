# A leader that callers could not reach kept its shard

**Found by:** An independent tester, who cut the leader's host from that of the other tiers.

**How it showed:** 0 of 450 checkouts were applied in 45 s, and all three replicas were ready.

## Cause

Nothing told a leader that callers were looking for it.

## Fix

A caller that finds no leader already pings every replica. Each replica now tells its peers which tiers do so. One that is told of a tier for 2 s, and hears no node of it, reports a long delay until it does (`Reachability`). The usual rule then moves the leadership, and keeps it from coming back.
Silence alone was rejected as the sign: a stalled ledger tier would move every leader.

**Test:** `HandoverTest.aLeaderThatOneTierCannotReachHandsOver`. It feeds the replica what the links would tell; only the find's script covers the links.

**Cost:** One small message to each peer twice a second, while a tier is searching. A leader that some nodes of each tier reach stays, and the others' calls are refused.
