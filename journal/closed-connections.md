# A closed connection is not a silence

**Problem.** When a gateway stops gracefully it says GOAWAY. Java 17.0.15 then fails every call on that connection, also those that the gateway goes on to answer.
The client took that for silence, and spread their return over 12 s or more.

Silence is spread so widely because it catches seconds' worth of callers. A closing connection catches only the calls under way, and their age says how many those are.

| Option | Result |
|---|---|
| The gateway says GOAWAY only on an idle connection | Not built. A busy connection is never idle, and proxies say GOAWAY too. |
| Know GOAWAY by the exception's text | Not built. It is one JDK's wording, and a crash deserves the same treatment. |
| Always ask another gateway for room at once | Built first. In two runs of three one call still took 14 to 16 s; traces showed the other gateway answering "no room". |
| **Send a young attempt again within 7.5 times its age; only an older one asks** | Kept. It is the ratio by which 10 s of silence return over 75 s. |

Sixteen closed-loop callers on Java 17.0.15, two gateways, one stopped after 4 s. The slowest call of a run, with the client of 0.3.0 on quiet cores: 13.6, 12.1 and 10.7 s.
The final client was measured only on a busy machine, in twelve runs: 0.11, 0.23, 0.23, 0.34, 0.54, 1.8, 3.9, 4.2, 4.2, 6.7, 10.3 and 11.7 s. The three slowest had a disk so busy that attempts were
often too old to go unasked, and two of them lost calls to `retry_budget`, some before the stop. Beside the runs of about 4 s, the old client took 3.4 to 27 s.

## Is my gateway back?

After a connect timeout the client fails over, unless its own gateway is back. It judged that by a greeting that had twice the time of a neighbour's, and a gateway busy with its backlog
lost that race: 1.32x at the gateways, once in 17 plays. A longer race is no cure, since everyone still in it when the cut heals fails over on top of the new callers. The TCP handshake needs only the
gateway's kernel, so only that now races; the reply then has its usual 500 ms. A frozen gateway behind TLS costs its callers those 500 ms more. A test shows the decision; the 17 plays were not repeated.

## When connections keep closing

With the callers' connections reset twice a second at 85% of capacity, the gateways were sent 1.27x to 1.34x. Latency was 50 to 100 ms, so each reset caught a tenth of a second's calls. Those came back unasked, on top of a book that was already full.
Only attempts under 15 ms old now return unasked, which is 3% at that pace. Those up to 200 ms ask after the same short wait, and if there is no room they ask again within 24 times their age. That short first step is what "always ask" had lacked.
