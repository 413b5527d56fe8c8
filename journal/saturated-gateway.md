# A gateway that cannot refuse in time stops reading

This design was replaced by the one in [woken-gateway.md](woken-gateway.md). Its last commit is "Put the drills' warm-ups back to 15 s, and 60 s at the peak".

## The problem

A gateway read all its input and refused what had waited over 150 ms. That works while refusing is much faster than arrival, and three cases showed that it is
not. After a pause the backlog took up to 400 ms to refuse. Under a CPU quota refusals took about a second. And at 70,000 requests a second one gateway spent its
whole core refusing: its own lag counted as queueing, its limits fell to their floor, and it served next to nothing.

All figures are single runs on 12 cores of a busy machine, with 6 s of patience. Drills ran at 25,500/s on `small`, and the audit at 1,200/s over HTTP/1.1.

## A long pause

HTTP/2 connections with a backlog over 2 s old were already reset, but a lone request was answered, in the belief that this cost no more than closing. That was wrong.
The cost is in setting up the connection, and thousands of callers have one each. A deep backlog is now closed at accept, or before the first byte is decoded. These
callers lose little, since an expired request gets no appointment either.

| Refusal p99, all gateways frozen | Before | After |
|---|--:|--:|
| 4 s, drill | 149 ms | 61 ms |
| 3 s, audit | 389 ms | 1 ms |

## A short pause, and a CPU quota

Here there is a real price. A late refusal brings an appointment, and a closed connection does not. The promise of quick refusals was put first.

| All gateways frozen for 1 s | Refusal p99 | Checkouts finished | Attempts left in silence |
|---|--:|--:|--:|
| Refuse the whole backlog | 265-289 ms | 35-39% | 0% |
| After 40 ms, shed whatever is 60 ms old, for a while | 60 ms | 18% | 74% |
| After 40 ms, shed by the time since the last poll | 195 ms | 59% | 19% |
| After 40 ms, shed by each socket's own age | 102 ms | 32% | 56% |
| **The same after 30 ms, sending each connection's refusals at once** | 93 ms | 25% | 66% |

The second row was not kept because any hiccup would have put a gateway into a shedding state. The third missed most of the backlog, which waits in the accept
queue and is read a turn later. It also changed how stale requests count in a hold, which may be why more finished. With a tenth of a core for 4 s, the last four rows'
rules gave refusal p99s of 10, 67, 65 and 84 ms.

## Overload

| One gateway, 70,000/s offered | Good answers a second | Their p50 |
|---|--:|--:|
| Begin when input is 150 ms old, shed at 60 ms | 20-3,300 | 30-370 ms |
| **Begin at 40 ms, shed at 20 ms** | 35,000-39,000 | 42-48 ms |

The first guess failed because a gateway can lag by 40 to 150 ms for ever, refusing everything and shedding nothing. Shedding must keep the lag under the limiter's
target. So low a threshold would also fire on a crowded machine, where it cannot help, so it needs the loop to be using 70% of a core as well.

Sending GOAWAY first was not built. It tells callers that their requests were not read, and they would send them again at once.

## What is left

- In such an overload nearly all the excess, half of the load here, meets silence and not a refusal. Those callers return at random. When the load then fell to a fifth,
  the gateway's ratio was 1.16 in one run and 1.55 in another; the tiers behind it stayed under 1.2.
- The end of a 200 ms delay on the callers' link frees seconds of requests from their send buffers. Refusal p99 there was 77, 173 and 188 ms without shedding. With it, 161 ms, and 602 ms in a run
  where the whole cluster stalled for half a second, 2 s after the fault, for a reason not found.
- 93 ms is a thin margin, and a slower machine will miss it.
