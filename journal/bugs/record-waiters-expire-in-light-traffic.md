# In light traffic, a batch waited 30 s and was refused

**Found by** a model-run outside test.

**How it showed.** Beside 10 checkouts a second, 139 of 200 that waited for a 4 s stall got 504 after 30 s.

**Cause.** The queue left only at the spare, 1.5 a second. Yet a window of the bound holds 1,000 calls, and so has room for 200 more.

**Fix.** A stuck queue may have that room in advance, from [one account for the whole edge](record-closes-starve-in-light-traffic.md). It leaves room for callers who hold a slot, if any has come for one in the last 15 s.

**Test.** `LightTrafficTest.waitersAreServedSoon` and `waitersLeaveRoomForThoseWhoHoldASlot` fail without it. The script's 200 were served within 3.2, 4.1 and 6.9 s in three runs.

**Cost.** As for closes.

**Still open.** The bound has no room for more than about 200, so with `--more` 81 of 300 still expired. They should have been refused at once, but `WaitQueue` takes any path to carry 1,000 a second. That is true if first attempts
stop, which nobody knows beforehand. No fix was tried. The limits of the account apply too.

**What failed.** An advance for each flow and gateway [broke the bound](edge-advances-add-up.md). When only the advance left room for the slots, the queue took it from the ordinary spare, and 4 booked shoppers lost their checkouts.
