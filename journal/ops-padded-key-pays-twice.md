# A key that 0.3.0 stored with a space could pay twice

**Found by** an independent tester.

**How it showed.** A checkout that 0.3.0 took over HTTP/2 with the key `order-1 ` was charged again when the same bytes came over HTTP/1.1. Its payer, following the advice of a 400, closed `order-1` and was told `not_applied`.

**Cause.** 0.3.0 kept the spaces over HTTP/2. The gateway looks such a spelling up first, but Netty's HTTP/1.1 decoder had dropped the spaces by then. The advice did not mention these keys.

**Fix.** In part. `Http1Decoder` keeps the key as it was sent, so the same bytes replay over both protocols, and the 400 says to look up the quoted spelling first.

**Still open:** when a proxy drops the spaces, or the caller leaves them out, the store is asked for `order-1` and knows only `order-1 `. Curing that needs the store to find a key of format 1 under any padding. That has not been tried. Such a key also paid twice on 0.3.0 itself.

**Test.** `AttemptTest.aPaddedKeyIsLookedUpOverHttp1Too`: all three cases failed before. The script is expected to fail, on its second half.

**Cost.** A look at the two ends of one header line for each HTTP/1.1 write.
