# Polls that look like their own retries

## The problem

`dark-zone` took 12 to 28 s to recover, and passed the bound behind the gateways (1.25x to 1.34x) some 25 s *after* its last fault. We had blamed the stores' cold caches.
One run's series said otherwise: it refused 7,000 requests a second before any fault, and for the 40 s between its faults, at half load and with a median latency of 15 ms.

Its stock clients list their merchant's orders. An unmarked read has no key, so a gateway knows its retry by a hash of caller, path and body. But 500 merchants were asking 2,650 times a second,
and every poll of a merchant has the same hash. Once one was refused, all later ones were retries. They earned no spare, were refused, and so kept the hash alive.
When one at last got through, the hash was forgotten, and the retries of all its refused siblings passed as first attempts.

The same fault without those reads recovered in 4.6 s at 1.16x, against 17.5 s at 1.31x. In simulation, with nothing but polls, 3% were served at their first attempt in the 4 s after a stall, and the worst window was 1.42x to 2.1x.

## Options

Simulated: 2,000 polls a second and a 4 s stall, with the load doubling 36 s later. The cases have 100 to 20,000 distinct reads, 2 or 8 gateways, and callers who obey or ignore hints.

| Option | Worst window | Outcome |
|---|--:|---|
| Forget the hash where it is answered (before) | 1.34x on the cluster | Each gateway's refusals reinfect the others. |
| Forget it everywhere | 2.1x | Ends the trap in 20 s, and frees the siblings all at once. |
| Never forget it, and let the usual rate through | Reasoned | Breaks the bound when traffic falls, for reads that nobody repeats too. Growth is refused for ever. |
| A read that was answered lately is a poll. While refused reads are owed, the usual rate of polls is new and the rest are retries. | 1.37x | Polls took the whole usual rate, and surely new reads came on top. |
| And polls get only what surely new reads leave | 1.19x | Goodput is over 97% at once. But callers give up, so the debt was never paid, and the doubling was refused. |
| **And the debt is forgiven while under a tenth are refused** | 1.19x | The doubling is served in five cases of six. |

The sixth has 20,000 slow pollers who obey hints, over 8 gateways. They are still returning when the load doubles, and the growth is refused until the debt lapses, 90 s after the stall.

Only reads that have been answered count as polls, so a read that nobody repeats is still recognised exactly, whatever the traffic does. The answer is noted in the table of refusals, as an entry too old to count.
That costs no memory and no second cache miss, and the gossip needs no new record.

## Wrong guess

That a count of refused first attempts is the debt. During the stall most new polls are taken for retries, so they must be counted by the first attempts that go missing. Our first rule for that took any token that happened to be there,
and ran up debt exactly as fast as the spare paid it.

Our first rule for forgiving counted the last 512 reads. The outside audit then saw 2 to 4% of first attempts refused for a minute after any small fault, at a few reads a second. It now goes by time, and 20 reads a second are always expected and forgiven.
