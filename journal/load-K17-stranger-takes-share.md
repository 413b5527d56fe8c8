# A stranger takes others' share

**Found by** reading the design ([false-marks](false-marks.md), [full-gateway](full-gateway.md)).

**How it showed.** Honest callers lose their retry slots to false marks, and their room to a stranger with many addresses. A flood can make a merchant look like
a crowd.

**Cause.** For two minutes after a start every mark is believed. The question for room needs no token. A crowd is guessed before any token is checked.

**Still open.** No fix was tried with this test.

**Test.** [The script](../harness/finds/load-K17-stranger-takes-share/run) has a part for each, on a new cluster with one gateway.

**Runs.** On 4 cores, once each: 0% of the honest callers got a slot, and 15% of the devices got room. With the control, both got 100%. **The crowd did not
show.** With floods on 360, 540, 750 and 1,500 connections, the named merchant's shoppers were served 100, 92, 51 and 13% of the time, and another's 100, 91, 44
and 13%. The script keeps 540; its control ran with 360.
