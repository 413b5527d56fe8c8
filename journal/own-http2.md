# The gateway frames HTTP/2 itself

## The problem

A refusal cost a gateway as much as an answer, so there was no load at which saying no helped it. [http-edge.md](http-edge.md) had judged framing of our own to be worth
3 µs of a checkout's 140, and declined. That was the wrong sum: at three times capacity the edge's cost is paid three times for each checkout served, on one thread.

A profile under that load, as shares of the gateway's loop: Netty's frames, HPACK, stream states, flow control and promises about half; the body, its protobuf and its fingerprint 10%;
the token 6%. The rest was admission and the call to pricing. Each answer was two promises, a flow-control entry and three or four buffers.

## Options

`bench/gateway/run` on an idle 8-core virtual machine (AMD EPYC): CPU-µs of the gateway's thread for each request, kernel included, with a stub for the edge. Each figure is the median of one run.

| | Served | Refused | Bytes allocated for a refusal |
|---|--:|--:|--:|
| Netty's frame listener, the best of its three designs in [http-edge.md](http-edge.md) | 7.3, 11.1 | 7.5, 8.1 | 6,690 |
| Our framing | 5.7, 5.8, 6.1 | 4.0, 4.3 | 4,870 |
| **And refusing before the body is parsed** | | 3.3, 3.4 | 2,900 |
| **And, when far behind, before the token is checked** | | 2.0, 2.2 | 1,740 |

With Huffman-coded headers, serving went from 10.9 to 6.7. A request that comes alone costs 41 µs either way, nearly all of it waking up.

The aim was a refusal several times cheaper. It is 2.3 times with a ticket and 3.7 times without. In a loaded cluster a ticket's refusal is nearer 6 µs, since the book and the memory of
unanswered keys miss the processor's caches, and the nodes' flags against deoptimisation cost a quarter (3.65 against 4.54 µs in the benchmark). Huge pages made no difference.

| Not built | Why |
|---|---|
| Netty's frame reader and HPACK, with streams of our own | Its decoder cannot pass over a block, and skipping cancelled requests is what clears [a backlog](woken-gateway.md). It also copies and hashes each field, 8% of the loop. |
| Tickets for callers whose token is not yet checked | The check is a sixth of a refusal, and a flood without tokens could then fill the book. |
| A table for our answers' headers | About 100 of 400 bytes, for state on every connection. |

## What it costs, and how it is checked

This is the one place where we wrote plumbing that a library offers, on the public port: about 1,400 lines. Netty still supplies sockets, TLS, HTTP/1.1 and the constants. We leave out push,
priorities and compression of answers. Most faults in a frame end the connection, though the RFC would let some end only a stream.

- `HeaderCodecTest` holds HPACK against Netty's in both directions, on 40,000 random blocks and 50,000 damaged ones.
- `Http2RulesTest` covers padding, continuations a byte at a time, both windows, 16 kinds of broken frame, and floods of PINGs, continuations and held-back answers.
- The JDK's client runs against it in the tests, and curl and python-h2 in the audit.
- Once, by hand: `nghttp` with windows from 15 bytes, header tables of 0 to 8,192 bytes, padding, continuations, trailers, `Expect` and upgrade; and 8,000 requests of `h2load`. All were answered rightly.
- h2spec (commit af83a65, `--strict`) passed 120 of 147 on 0.3.0, and now passes all, in clear text and with TLS. Going back to Netty's codec would have doubled the cost of a refusal, as above, and the fixes
  were small: a malformed request gets its problem document and then a reset, frames on closed streams are errors unless they may have crossed a reset of ours, and a first line
  that names no HTTP version is hung up on.

The generator uses the same frame reader, so a drill alone would not show a mistake that both ends share.
