# In light traffic, keys in doubt took over a minute to close

**Found by** an independent tester.

**How it showed.** Beside 10 checkouts a second, 159 of 200 keys were not closed 15 s after a stall. 0.4.0 closed all in 1.1 s, because it counted each retried close as new.

**Cause.** As for [waiters](record-waiters-expire-in-light-traffic.md).

**Still open.** The advance that was tried there closed all but one within 2 s. It [broke the bound](edge-advances-add-up.md), and is undone. The script, and `LightTrafficTest.keysInDoubtAreStillClosedLate`, are expected to fail.
Beyond 200 the promises conflict: the window that begins with the stall's end has 1,000 organic calls, so the bound allows no more, and it is the bound that is kept.

**A larger batch breaks the bound, in simulation.** Without the advance, 1,000 closes beside 30 to 60 checkouts a second reach 1.226 to 1.249 (`LightTrafficTest.aLargerBatchStillBreaksTheBound`, expected to fail).
The likely cause is that the overdraft and the quiet allowance come on top of the spare: the advance had turned both off while it was paid back, and these cases then held. No other fix was tried.
