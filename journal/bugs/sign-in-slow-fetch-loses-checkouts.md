# Checkouts that met a provider's new key were lost

**How it showed.** A model-run outside test changed the key of all tokens, at 120 checkouts a second with deadlines of 21 s and callers who obey hints.
With a fetch of 4 s, 305 to 309 checkouts ended refused. With the provider down for 4 s, 257 did. A 4 s stall of the ledger lost none.

**Cause.** Requests that had waited for a fetch reached the edge as fresh, all at once. And after a failed fetch none waited: each got a 503 that booked nothing, so its return met `retry_budget`.

**Fix.** They keep their time of arrival, so the edge paces them ([the numbers](../sign-in.md#bounding-strangers-work)). A request waits through failed fetches for as long as its deadline covers the next one.
The price is that in a long outage of the provider, a token with an unknown key gets its 503 late.

With the provider down for 4 s, eight of ten runs then lost none. The other two ran together, at low priority beside a load average of about 85, and lost 276 and 302. The four that were printed had got `overloaded` once and given up. The cause was not found.

**A second fix.** The next fetch came after 5 s, so 600 requests met room for 512. The other 88 got 503 with no booked retry. In the runs that were counted they paid at their second attempt, but a higher rate or short deadlines would send more that way.
The 512 came from taking each request for the largest, 40 KiB. They are now counted by their real size, about 3 KiB, against a sixteenth of the heap. Once the keys have come they take turns with newcomers, who would otherwise wait for all of them.

A request whose deadline does not cover the wait [now gets a ticket](sign-in-refusal-has-no-ticket.md).

**Tests.** `SignInTest.theEdgeSeesHowLongARequestWaitedForKeys`, and `CheckerTest.thousandsOutwaitAKey`.
