# With TLS, nginx turned a short freeze into a storm of handshakes

**Found by** a model-run outside test of the connectors.

**How it showed.** Both gateways were frozen for 4 s under 750 checkouts a second, all on three cores. Checkouts were lost for 20 s. At 800 a second, the same began with no fault; that rate was not run again.

**Cause.** Once a gateway's queue of handshakes was longer than nginx's connect timeout, nginx dropped them and dialled again, which kept the queue long.

**Fix, test and cost** are those of [the lost checkouts](clients-nginx-tls-loses-frozen-checkouts.md). After its first three dials or so, a request keeps its place in the queue.

One run each, on a busy machine, with 30,000 checkouts from the freeze on:

| | Lost | Dials timed out | Median call, 31 to 36 s after the thaw |
|---|---|---|---|
| Before | 8,889 | 249,000 | |
| A long connect timeout, not chosen | 0 | 31,002 | 1.9 s |
| The relay | 0 | 26,636 | 3.5 s |
| No TLS | 20, refused | 0 | 1.3 s |

The median was 0.01 s before the freeze. Its slow return, also without TLS, was not traced.

**The fix may be partial.** A model-run check ran the same case once more with the relay, on three cores that other tests were using too. 11,217 checkouts ended `unknown` and 2,102 were refused, and only 54% were applied 31 to 36 s after the thaw. Without TLS, none was lost, but the machine was less busy by then: the median before the freeze was under 0.01 s, against 0.05 s. The cause was not traced.
