# A cut that began in a gap between requests went unseen

**Found by** [the script](../../harness/finds/load-shared-connection-starts-late/run) of [an earlier fix](load-shared-connection-starts-late.md), whose limit of a quarter let it pass.

**How it showed.** Servers read and paid four times a second on each HTTP/2 connection, and were cut off for 6 s. Of 963 checkouts whose deadlines passed in the cut, 35 and 48 passed for fresh, in two runs. The 35 were all applied. That breaks `no_expired_work`.

**Cause.** A light connection's watch ended with its first acknowledged PING, half a second into a gap. Nothing of ours was then in flight when the cut began, so the kernel had nothing to retransmit.

**Fix.** Once a connection's caller has changed 20 times without a rest of 2 s, it is a server's, and is watched until its next such rest. Those further PINGs are not reported to admission as signs of life: one light server would excuse the silence of all callers on another link.

**Cost.** Up to four PINGs a second on such a connection. If one is lost in a short drop, the next request is dated from before the drop, as on a busy connection.

**Test.** `LinkWatchTest.aServersLightConnectionIsWatchedThroughItsGaps` failed before. The script now allows no such checkout on a connection of several callers. It found 0 of 963, in one run.

**Wrong guess.** The first idea was to ask whether the connection is shared when the gap begins. After a shopper's read and payment its last two requests have the same token, so it never is.

**Still open** for a light connection with one token, for a server's first 20 callers, and for a cut that begins after a rest of 2 s. `LinkWatchTest.aCutThatBeginsInAGapOfOneCallersLightConnectionStillGoesUnseen` is expected to fail.
TCP does not tell a receiver that a segment is a late copy, so only a PING in flight shows a cut. One token looks like a polling device: a fleet of those would get three PINGs for each poll, and [lose the call after each drop](shop-idle-link-blip-expires-next-checkout.md). That was not built.
