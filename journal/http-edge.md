# What the HTTP edge costs

Inner hops pass batches of protobuf; the gateway has to decode HTTP, check a token and read JSON for every request. The aim was
10 CPU-us a checkout under load, and refusals much cheaper than that. The first was met, narrowly. The second was not,
and [own-http2.md](own-http2.md) later reversed the choice of framing that is made here.

`bench/gateway/run` puts a real gateway in front of an edge that answers at once, and reads the CPU time of the gateway's one
thread: kernel included, garbage collection and the call to pricing not. Six clients send batches of 100, each request with a
new token, key and trace. Figures are the median of five 1 s samples, on five or six pinned cores of a 32-core EPYC VM whose
load average was 38. Samples of one run often spread by 30%, so differences under 1 us mean nothing.

## Three ways to use Netty's HTTP/2

| Design | us a checkout, two runs | With Huffman-coded headers | Bytes allocated |
|---|---|---|---|
| **A frame listener on `Http2ConnectionHandler`** | 9.0, 8.9 | 10.5 | 7,350 |
| A child channel for each stream | 10.0, 9.2 | 11.2 | 8,850 |
| The listener, with a turn's frames copied into one buffer | 8.9, 8.6 | 11.3 | 7,160 |

The listener was written first, on the guess that a channel and a pipeline for each request would be dear. They are not: the gap
is within the noise, and only the 17% less allocation is certain. The listener stays for that, and because dating input and
counting held bytes are done for the whole connection anyway. It had a price. Netty's `isTrailersReceived` is true of a request
without a body, so the first version dropped every `GET`, which the higher-level API would have got right.

Copying frames together removed three of every four buffers from the gathering write, gained nothing measurable, and hid pending
bytes from back-pressure. Both losers are in `experiments/http2-edge`.

## Where the time goes

A profile with Huffman coding, as shares of Java time: HPACK decoding 25%, flushing and closing streams 18%, the token 10%,
writing response frames 8%, reading the body 7%, writing the body 4%, the fingerprint 3%. Nothing else stands out.

So two ideas were dropped unbuilt. A cache of checked tokens could save at most a tenth, and with 2 million devices that each call
once in 25 s it would need an entry for each. Framing of our own might save a third, about 3 us of a checkout's 140 over all
tiers, for the loss of a well-tried parser on the public port.

| Case | us |
|---|---|
| HTTP/2 in batches | 9.0 |
| The same, refused by the edge | 7.5 |
| The same as the first, over TLS (the JDK's) | 8.0, and 130 more bytes allocated |
| HTTP/1.1, pipelined | 6.7 |
| One request at a time on six connections: HTTP/2; with TLS; HTTP/1.1 | 51; 46; 49 |
| A new HTTP/1.1 connection for each request | 94 |
| A new TLS connection for each request (P-256 certificate) | 1,457 |

A refusal is barely cheaper than an answer, because a ticket is bound to a caller and a key: the headers must be decoded and the
token checked first. What a refusal saves is the other tiers. Where that is not enough, after a freeze, the gateway does not
refuse at all (see [request-age.md](request-age.md)).

The cost of TLS on an open connection is lost in the noise. A handshake costs as much as 160 checkouts. Wake-ups matter next: a
request that comes alone costs five times one that comes in a batch.

## Small and large inputs

`bench/endpoints/run 100000`: one node of each stateless tier and one store group, 32 closed-loop callers of the Java client, on 16
busy cores. At these low rates the CPU is mostly wake-ups, so compare within a row only.

| Request | Small, large | p50 ms | Gateway us | Store us, three replicas |
|---|---|---|---|---|
| Quote | 1, 100 lines | 2.6, 5.4 | 61, 120 | |
| Checkout | 1, 100 lines | 9.1, 8.8 | 66, 91 | 191, 365 |
| Read the cart | 1, 100 lines | 6.5, 10.3 | 69, 183 | 80, 213 |
| Add to the cart | 1, 100 lines | 9.8, 8.7 | 83, 65 | 629, 227 |
| Remove from the cart | 1, 100 lines | 9.1, 17.7 | 75, 115 | 535, 1,551 |
| Ten events | 10, 100,000 orders | 6.2, 6.5 | 82, 68 | 167, 95 |
| A page of orders | 10, 500 entries | 7.2, 29.3 | 66, 736 | 130, 293 |

The length of a history costs nothing, as a page is a seek. The worst gap was the page of 500, in the gateway. Encoding member
names once, and redoing only the time of day between entries, took its rendering from 255-296 us to 185-218 (three alternating
runs, in process). The date formatter had been the suspect for nearly all of it; a third is parsing the protobuf, and that is left.
Removing a line from a full cart stays dear, because a replay must return the same cart, so the cart is stored under the key.
A later run with 10 million orders is in results-0.3.0.md.
