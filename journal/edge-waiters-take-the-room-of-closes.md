# A waiting batch takes the room of closes

**Found by** an independent tester, trying to break the gateways' account of room (`Headroom`), which caused it.

**How it showed.** Beside ten checkouts a second, 250 waited out a stall, and 20 keys were in doubt. 11 to 17 of those were still open after 45 s, in 3 of 3 runs. Before the account they closed in 9 s.

**Cause.** The stuck queue is advanced all 200 of the window's room. Room is kept for booked retries, but booked closes are not counted among them.

**Still open.** No fix was tried. The account stays: without it most of any such batch expired, and a batch of closes took minutes. `harness/finds/edge-waiters-take-the-room-of-closes/run` shows it.
