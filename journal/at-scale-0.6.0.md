# The drills at full size, again

## The questions

[The last runs](at-scale-0.5.2.md) left four drills failing, and no rate at which they pass.

| Question | Why 32 cores cannot say | Machines of 8 cores, and senders |
|---|---|---|
| After a site's loss, is it only limited stock that misses the p99 of 250 ms? | Its hosts share a kernel, and its delays are simulated. | 6 and 1, of 4 cores |
| Does `peak` pass on 1,000 nodes, and what do they cost idle? If not, are the machines the limit, and what rate passes? | They carry 2,800 a second on that topology. | 24 and 6, as before |
| How many TLS devices come through a stall and a zone's loss? | Their sockets need more memory than the machine has, and loopback never fills. | 15 and 12, for up to half of the 2 million |
| Does the sale with deadlines of 2 s pass with the fixes below? If not, at what rate? | They carry 290,000 a second. | 24 and 8, as before |

One more machine gathers and checks the histories.
