# In light traffic, keys in doubt took over a minute to close

**Found by** an independent tester.

**How it showed.** Beside 10 checkouts a second, 159 of 200 keys were not closed 15 s after a stall. 0.4.0 closed all in 1.1 s, because it counted each retried close as new.

**Cause and fix.** As for [waiters](record-waiters-expire-in-light-traffic.md). `LightTrafficTest` closes 190 in time within the bound.

**Still open.** The script now closes all but one within 2 s, in three runs of three. The last has to wait until the advance is paid back, over 75 s. Which call took the 200th place was not traced.
Beyond 200 the promises conflict: the window that begins with the stall's end has 1,000 organic calls, so the bound allows no more, and it is the bound that is kept.
