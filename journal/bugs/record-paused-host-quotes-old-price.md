# A paused machine quoted a replaced price

**Found by** a model-run outside test.

**How it showed.** In the first 150 ms after a pause of 33 s, a few quotes had the old price: 1 of 441 requests in the last run. A checkout at that total gets 409.

**Cause.** A quote called no other machine, so nothing showed the pause before a frame came from outside.

**Why it takes a round trip.** Take two runs that are the same up to some instant. In one, the machine is then paused for 33 s with all its clocks, and the price is replaced meanwhile. In the other nothing happens.
Next, in both, a quote arrives, and no other machine is heard for a while. The quote carries no time. So the pricing node has the same memory, clocks and input in both runs, and does the same.
If it answers, the first run has an old price. If it waits for another machine, the second has no quotes whenever all the others are silent.

This was first read as "it cannot be closed". It only says that something must give way, and a right answer ranks above serving more and above speed. Nor must the round trip go to the merchant's shard: any clock on another machine will do.

| Option | Result |
|---|---|
| A second clock on the machine | A hypervisor can stop all that a process can read. |
| A time that comes with the request | Stock clients send none, and a token may be older than the pause. The gateway's ping already does this, unless it shares the pause. |
| A read of the store for each batch of quotes | Right, but it is a read through the leader of every shard, and quotes would stop with any one of them. On paper only. |
| A ping that is given up after 90 ms | A pause and a silence together would still show the old price. On paper only. |
| A ping to any other machine, or else a read | Chosen. |

**Fix.** A quote from the copy waits for a ping that left after it came (`ClockCheck`). The pong counts if that link's clocks have been in step since the copy was confirmed, so a link made after the pause proves nothing.
The quickest witness is asked alone. All are asked when it is 10 ms late, and every 5 s. With no witness, the price is read afresh, or the quote is refused.
These pings are marked, because a follower takes repeated pings for a caller that cannot reach the leader.

**Cost.** One ping for each turn of a pricing node that has quotes, and one round trip to the nearest machine on each quote. A machine that hears no other refuses quotes, where its copy served for 25 s. It could take no checkout then either.
Checkouts, and clusters on one machine, pay nothing.

These runs took turns, with 5,000 requests a second, 99% of them quotes, on six nodes and three cores. The machine grew busier meanwhile. At this rate few quotes share a ping, so it is the dear end.

| | CPU-µs a request | Median, ms |
|---|---|---|
| One address, so no ping | 119, 137, 173 | 0.8, 0.9, 1.1 |
| Four hosts on loopback | 140, 169, 203 | 0.9, 1.1, 1.4 |

With the fix, none of the script's 991 requests after three pauses had the old price.

**Limit.** A pause that stops the witness too is not noticed. For a cluster on one machine that is every pause.

**Tests.** `ClockCheckTest`, `StandstillTest`, `StalenessTest`, and [the script](../../harness/finds/record-paused-host-quotes-old-price/run). Its shim also stands in for `dlsym`, since the JVM looks up the boot clock in libc itself, and a node could otherwise take the pause for a suspension.
[The account of the checkouts](record-paused-host-charges-old-price.md) has the rest.
