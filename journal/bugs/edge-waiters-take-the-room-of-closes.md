# A waiting batch takes the room of closes

**Found by** a model-run outside test, trying to break the gateways' account of room (`Headroom`), which caused it.

**How it showed.** Beside ten checkouts a second, 250 waited out a stall, and 20 keys were in doubt. 11 to 17 of those were still open after 45 s, in 3 of 3 runs. Before the account they closed in 9 s.

**Cause.** The stuck queue is advanced all 200 of the window's room. Room is kept for booked retries, but booked closes are not counted among them.

**Fix.** Each gateway remembers the urgent closes that it has told to come back, with or without a slot, until they come or are a second late (`AwaitedCloses`). They are reported with the booked retries, so the message is unchanged. Closes for a shard
that is down are left out, or they would [take the others' spare](record-dead-shards-closes-take-spare.md). An urgent close that no gateway remembers no longer has to leave that room itself.

**Test.** `LightTrafficTest.waitersLeaveRoomForKeysInDoubt`; all five cases failed before. `harness/finds/edge-waiters-take-the-room-of-closes/run` closed all 20 keys in time in three runs of three, one with `--two`, and in its control.

**Cost.** One waiter fewer is served for each close. A close that returns to another gateway is counted twice for a second.

**Not covered.** Room is kept only for closes that have been asked for. A first close needs none, since it earns its own send.

**Wrong guess.** The audit's close of 19.2 s was put down to this. It has [another cause](load-K24-slow-close.md).
