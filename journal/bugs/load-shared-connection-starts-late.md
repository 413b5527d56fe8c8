# A cut went unnoticed on a server's light connection

**Found by** a model-run check of [the fix for idle pages](shop-idle-link-blip-expires-next-checkout.md), which caused it.

**How it showed.** Servers called eight times a second on each HTTP/2 connection, and were cut off for 6 s. Where each shopper read and then paid, 178 of 203 expired checkouts passed for fresh, and 18 were applied. Before that fix it was 47 and 4. With one token it was 349 of 368 and 85, against none.

**Cause.** Such a connection was watched only after 80 requests, and a gap of 250 ms could begin the count again.

**Fix.** Only a rest of 2 s does.

**Test.** `LinkWatchTest.soIsOneWhoKeepsCallingWithShortBreaks`, and [the script](../../harness/finds/load-shared-connection-starts-late/run).

**Cost.** A page that has called 80 times without such a rest is treated as a server.

**Left.** Until then, a connection whose last two requests had the same token is treated as a device's. And a light connection is not watched through a gap of over half a second, so 48 of the 963 in the script still started late. [That has its own page](load-cut-in-a-gap-starts-late.md).
