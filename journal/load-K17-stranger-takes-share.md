# A stranger takes others' share

**Found by** reading the design ([false-marks](false-marks.md), [full-gateway](full-gateway.md)).

**How it showed.** Honest callers lose their retry slots to false marks, and their room to a stranger with many addresses. A flood can make a merchant look like
a crowd.

**Cause.** For two minutes after a start every mark is believed. The question for room needs no token. A crowd is guessed before any token is checked.

**Still open.** The code was read again for a fix, and none was built. A new cluster could disbelieve marks from its first second, which would pass the script's first part. But the same two
minutes follow every restart and silence, and there a false mark looks just like a caller whom the gateway has forgotten. Booking in spite of those, or promising more room than is claimed,
would give up the bound of 1.2 when the callers are real. A cure needs proof that a mark is true, and a token in the greeting: both change the protocol.

**Test.** [The script](../harness/finds/load-K17-stranger-takes-share/run) has a part for each, on a new cluster with one gateway.

**Runs.** On 4 cores, once each: 0% of the honest callers got a slot, and 15% of the devices got room. With the control, both got 100%. **The crowd did not
show.** With floods on 360, 540, 750 and 1,500 connections, the named merchant's shoppers were served 100, 92, 51 and 13% of the time, and another's 100, 91, 44
and 13%. The script keeps 540; its control ran with 360.
