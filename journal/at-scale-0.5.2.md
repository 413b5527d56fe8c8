# The drills at full size, after the redesigns

## The questions

Since [the last such runs](at-scale-0.5.0.md) the store costs half, requests are dated, the baseline rises and the fleet judges its gateways. None of that has run on many machines.

| Question | Why 32 cores cannot say | Machines of 8 cores, and senders |
|---|---|---|
| Does the sale hold at 600,000 checkouts a second, with its stall, for shoppers with deadlines of 2 s and of 30 s? | They carry 290,000. | 18 and 8. The backlog needs 700,000, and a sender's full tunnel counts as late starts. |
| Does `peak` pass on 1,000 nodes, and what do they cost idle? | They carry 2,800 a second on that topology. | 24 and 6, as before. |
| Do 2 million TLS devices at 80,000 a second come through a stall and a zone's loss? | Their sockets alone need more memory than the machine has. | 30 and 24. Fifteen and fifteen had full tunnels, and standbys double the sockets. |
| Is goodput back in 8 s when one of three distant sites is destroyed? | Its hosts share a kernel, and a killed process resets its connections. | 6 and 1. |

After the first sale: does it pass with the fixes below, on 24 and 8 machines that are the quietest of 42?
