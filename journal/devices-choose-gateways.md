# The drills' devices choose gateways with the client's code

Only devices with `own_connection` ran the client's `Connections` and `Home`. The others drew a gateway for each call, and `SharedSilence` imitated one of the client's rules for them. So a drill of 2 million devices could show neither how long they stay with a sick gateway, nor any cure.

Now every device of our client runs `Connections`, `Home` and `Connection`. A `SharedConnection` stands in for its socket. Its dial opens when the gateway's process replies to a PING, and is refused or times out when the shared sockets' dials do. A new rule in the package `connection` therefore reaches all drills. It has only to say, in `Connections.rest`, what a device must remember between calls.

A device with nothing going on is one `long`. One that is scouting, dialing or owed an answer is objects.

`bench/generator pay 100000`, with 2 million devices, on four cores of a busy shared machine. Each figure is one run, in turns with the old code, which also sent no dates.

| | CPU-us an attempt in the loops | The old code beside it | Bytes allocated (old: 2,300) |
|---|---|---|--:|
| New objects for each call | 8.7, 8.5 | 7.1, 6.7 | 2,850 |
| **The objects of a device that has gone to rest serve the next** | 8.4, 7.9, 7.6 | 7.9, 7.1, 7.5 | 2,360 |

The profile of the first showed cache misses on the fresh objects, when the answer came. I did not build a third way, in which a call wakes its device only once it is in trouble: a busy device's count of unanswered requests would be wrong.

Each loop still draws homes from its own stretch of the gateways, so that its requests share writes. Over all devices, every gateway is equally likely.

### Do they fare as real connections do?

One run each: 15,000 devices, 600 checkouts a second, and one gateway of three fails. The figures are the shares of the fault's checkouts that finished, and of attempts that timed out. Each row had one verdict.

| The gateway is | A draw for each call | Now | `own_connection` | Verdict |
|---|---|---|---|---|
| Frozen for 10 s | 75.2%, 25.0% | 74.3%, 29.0% | 73.8%, 30.4% | Pass |
| Cut off for 8 s | 69.0%, 32.5% | 70.1%, 31.7% | Not run | Pass |
| Frozen for good, with deadlines of 30 s | 70.4%, 31.2% | 74.0%, 27.6% | 74.2%, 27.6% | `recovery` broken, as is known |

## Callers who reconnect

3,000 plain checkouts a second, with four retries each, met a stall of 8 s on `tiny`. The generator's attempts fell from 7,800 a second to 1,300, and the run had not ended after 75 s. Its loop was in `connect`, with about 14,000 ports in use: half of the local range, which is what Linux tries first.

HTTP/1.1 connections to 127.0.0.1 now come from 250 addresses. The same drill made 9,000 to 13,000 attempts a second to its end, with up to 44,000 sockets on the machine. Over half of that loop's time is in the kernel, and it was still void, 2.2 s behind, since the cluster shared its four cores. More needs more loops. Connections to other addresses still come from one.

A generator that is 5 s behind now ends its load. The run is void from 1 s, but its figures may be worth having until then.
At 40,000 plain checkouts a second, a drill of 600 s ended after 24. Its verdict was still `fail`: two closes, which the lagging loop itself had timed, took over 15 s, and a slow close fails even a void run.
