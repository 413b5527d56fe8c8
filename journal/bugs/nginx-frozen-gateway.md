# A frozen gateway behind nginx kept its keys

**Found by** reading ops/nginx.conf, after [clients-nginx-three-tries](clients-nginx-three-tries.md).

**How it showed.** nginx waits 32 s for a gateway's answer. A caller who timed out sooner and sent its key again was given the same frozen gateway every time, however many
others were well.

**Cause.** The gateway was chosen by a hash of the token and the key alone. nginx sees no failure when a caller leaves first.

**Fix.** The hash takes in the caller's connection. Over HTTP/1.1, which is all that the file listens for, a caller can only give up by closing it, so its next attempt is
drawn afresh. One who was refused and keeps its connection still returns to the gateway that booked it.

**Not chosen.**

| Option | Why not |
|---|---|
| `least_conn`, or `random two least_conn` | It would keep new requests from a frozen gateway too. But one that is cut off from pricing refuses at once, has the fewest connections, and of two would get nearly everything. |
| The `Attempt` header in the hash | It does nothing for stock clients. |
| A shorter `proxy_read_timeout` | It takes no variable, and a request may rightly wait 30 s. |

**Test.** `BalancerRulesTest.aCallerWhoReconnectsIsNotTiedToOneGatewayAndOneWhoStaysIs`, seen to fail on the old file. It uses stand-ins; no real gateway was frozen behind nginx.

**Cost.** A refused caller who reconnects may reach another gateway, as behind any round-robin balancer. A caller who has no timeout of its own still waits the 32 s. Without
nginx it would wait for as long as the freeze lasts, so that is no fault of the file.
