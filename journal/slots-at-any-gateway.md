# A slot is good at any gateway, with or without a ticket

## The problem

Stock clients that obeyed `Retry-After` lost 23% of their stalled checkouts, and our own lost 21% behind a round-robin balancer. We took both for one fault:
only the issuing gateway knew the booking. That was half of it.

## Whole seconds

`Retry-After` is rounded up. Callers refused at time t get a wait of 5.5 t, so each whole second of waiting belongs to 180 ms of arrivals, and they return as
they came: at the full rate, for 180 ms in every 1,180. A pacer that saves nothing refuses most of each bunch. (We worked this out; we did not run a build with only the
other half.) A caller who states no patience now gets a slot that is a whole number of seconds away: the first such page with room. Its place within the second is that of its
arrival, so all pages fill evenly.

- A caller who is refused at its slot went to the end of the book, past 30 s: 98.9% finished. It may now use the part of each page that is kept for second chances: over 99%.
- Three refusals at one instant exhausted a quiet service's book, as each could use only every tenth page. Under one slot to a page nothing can bunch, so there the old rule stands.

## Where the booking lives

| Option | Cost | |
|---|---|---|
| A home gateway for each key | A look-up for every attempt that might be a retry, which is all of them, since a mark can be false. With 160 gateways these do not batch: two frames each way at 9 µs, and a round trip before the decision. | Estimated from measured frame costs; not built. |
| **Tell every gateway, with the slot** | 12 bytes and one table write at each gateway, for refusals only. | Kept. It is still refusals times gateways, and is [now left out](refusal-news.md) for callers with tickets. |
| Tickets alone, signed with a shared secret | One HMAC | Kept as well: it covers reads, and a table that has overflowed. Stock clients do not send it. |

The table holds times relative to the message, so it needs no common clock. Tickets do, but only for priority.

## What broke

Once tickets outlived their gateway's restart, the new process honoured them and filled its empty book on top: 1.34x at the gateways, in two storms. Before, such callers
were walk-ins, and were subtracted from the book as such. A ticket now says when it was issued, and one that is older than the process is subtracted.

A gateway that started after a stall took every unmarked retry for new (2x behind it). A ceiling at its neighbours' rate would have refused honest callers in their
place. It copies a neighbour's table before it opens its port: 1.17x.

## A caller's pause is no silence

The ceiling after a silence refused a quarter of an import that rested one second in five. Demanding proof of a fault (dead connections) would miss a cut in front
of a balancer, and break the bound. So we ask for proof of health: the callers were few, or an HTTP/2 ping was acknowledged in the gap, or the flow was not being
sent before. `catalog-import` and `pause-then-reads` then refuse nothing. The ceiling itself, with its 31 constants, is as it was: the storms that each rule was
added for are still tests, and we did not find a smaller rule that we expected to pass them.
