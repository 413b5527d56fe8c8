# A hold in moderate traffic refuses over a tenth of new requests

**Found by** an independent tester, on release 0.4.0.

**How it showed.** Two gateways each got 50 checkouts a second, at random. After a 4 s freeze of one, goodput stayed at 87% for 20 s.

**Cause.** During a hold, `Allowance` is a bucket as deep as the square root of the gateway's rate, and half is kept back from unmarked callers. Random arrivals overflow it, though the bound's window has room for them.

**Still open.** No fix was tried. A deeper bucket would have to be shared by all gateways and flows, or it would [add up](edge-advances-add-up.md). The result lies near the limit of 90%, so a run may pass.
