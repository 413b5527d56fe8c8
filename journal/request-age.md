# How old is a request?

`Deadline-Ms` is relative, and HTTP says nothing of when a request was sent. A gateway that starts the budget when it reads would
wake from a 4 s freeze and pass on 4 s of dead requests as new. So the budget starts at the earliest moment at which the request
could have arrived. The difficulty is to keep that bound tight, since the edge drops work that seems to have waited 150 ms.

## The bound

If a poll found a socket empty, whatever is read from it later came after that poll began. A process cannot tell sleeping in a
poll from being frozen in it, so an idle gateway turns its loop every 10 ms. Kernel receive timestamps were passed over unbuilt:
`TCP_INFO` gives the newest byte's time, which is the unsafe side, and Netty's stream channels do not deliver `SO_TIMESTAMP`.

The previous poll is too young a bound wherever that turn left something behind. `ArrivalTest` freezes a real gateway for each:

| Where a request waits | What keeps it old |
|---|---|
| Beyond one turn's reads | The connection keeps its date until a read comes up short. |
| In the accept queue | The queue is emptied in one turn, and a connection inherits that turn's date. |
| Half read | The date is taken at the headers. |
| Behind a full TCP window, HTTP/2 | After a pause the gateway sends a PING. The reply queues behind the backlog, and marks its end exactly. |
| Behind a full TCP window, HTTP/1.1 | There is no such mark. A connection with 32 KiB waiting stays old for 1 s. |

The accept queue case failed at first, with 100 waiting connections. Netty's epoll listener decides whether to accept again by
comparing the new file descriptor with 1, so it takes one connection a turn, whatever `maxMessagesPerRead` says. All but the
first few looked new. With turns 2 ms apart it would also have capped a gateway at 500 new connections a second.

## When the network was cut

A drill dropped all packets between devices and gateways for 4 s, at 1,400 checkouts/s. On healing, TCP delivered about 2 s of
abandoned requests, and no poll had missed anything.

| Gateway | Worst window at the pricing tier |
|---|---|
| As above | 1.66x |
| Traffic above the old rate is held after a gap, for marked first attempts too | 1.11x |
| And input after a cut is dated from the cut | 1.07x |

One run each. The hold is the protection, since it also covers devices with a connection each. Dating keeps dead requests from
taking the places of live ones on busy connections. The obvious test for a cut, an unanswered PING, would turn away honest
clients that do not read an idle connection. So `LinkWatch` sends the PING and asks the kernel whether it is retransmitting.
A relay that acknowledges bytes and holds them defeats that, and leaves the hold to act alone.

## When the backlog is too deep to refuse

This section is the first attempt; [woken-gateway.md](woken-gateway.md) has the present design.

With every gateway frozen 4 s at 16,000 requests/s each, a gateway woke to 63,000 requests. It dated them correctly and refused
them all, which took 2 s: recovery 2.3 s, and 1.7 s at p99 for a refusal, because callers who were still listening were last in
the socket. Skipping the token and the body could save only half (see [http-edge.md](http-edge.md)), and HPACK's shared table
means that no frame can be skipped.

So the gateway resets such connections. Their callers see silence and spread their return, which is what the refusal would have
told them to do. They lose a definite `refused`, and most had already timed out. One of four gateways frozen for 10 s, at 1,400
checkouts/s and 30 s of patience, one run each on a busy machine:

| Requests that waited over 2 s | Refusal p99 | Checkouts of those 10 s that finished |
|---|---|---|
| All refused | 374 ms | 97.0% |
| A connection is reset after 64 of its own | 351 ms | 97.2% |
| **After 64 in the whole gateway, any connection with more than one is reset** | 7 ms | 99.4% |

The limit for each connection missed, because the kernel goes on accepting connections for a frozen process and the load generator
had spread its backlog over dozens. More checkouts finish too: a gateway that wakes cannot know that it was the only one, and books
returns over 75 s, while its callers' surveys do know.

With all four frozen, on a shared machine, recovery took 0.1 s, but the refusals after the thaw still took 138 and 192 ms at p99
in two runs (855 ms with the limit for each connection).

A lone request, as on a device's own connection, is always answered, and so is HTTP/1.1. Pauses under 2 s are still refused one by
one, since those callers get appointments. In both cases a refusal can take longer than 100 ms at high rates.
