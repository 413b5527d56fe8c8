# A caller who half-closed was told that its deadline had passed

**Found by** a model-run outside record of faults.

**How it showed.** Checkouts with `Deadline-Ms: 30000` shut their sending side, as `nc -N` does, and met a stall of 3 s. All got 504 `expired` within 0.1 s.

**Cause.** A caller who has gone and one who has only finished sending both send a FIN. The gateway took every FIN for a hang-up, and dropped its requests from the queues as if they had expired.

**Options.**

| Option | Why not |
|---|---|
| A truthful code for the refusal | The caller still cannot wait, as the manual says it can. |
| Never cancel on a FIN | Most hang-ups are FINs. Their writes would take the spare, and be paid after the shopper had left. |
| An interim `100` or `102` as a probe | HTTP/1.0 has none, and some clients take an unexpected one for the answer. |

**Fix.** The gateway knocks: it sends bytes that change nothing for a reader. In HTTP/2 that is a PING. In HTTP/1.1 it is the next byte of `HTTP/1.1 `, with which every answer begins. A closed socket replies with a reset, so the next knock fails, and only that cancels the requests.
Knocks come at once, after 10 ms, and then at gaps that triple, so the nine bytes span the longest deadline. A poll for events still ends at the FIN.

**Test.** `HalfCloseTest`, over both protocols, with and without TLS.

**Cost.** A hang-up is known 10 ms later on a fast link, and within about three round trips on a slow one. It costs two more packets. A TCP-level balancer may need one more knock to pass the reset on.
