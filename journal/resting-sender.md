# A sender that rests after refusals

## The problem

After a power loss, the audit's bulk sender got 429 `retry_budget` for minutes on a healthy cluster. [We had guessed](results-0.4.0.md) at a book full of missed slots. The gateways' counters
refuted that in a minute: the sender states a patience of 1 ms, so nothing had ever been booked. They also showed 300,000 unbooked retries, from 14,000 requests that had met the fault.

The sender works in batches of 400, with many shoppers' tokens, and sleeps for 100 ms when most of a batch is refused. Three things added up. We read them from the counters and the code, and fixed them together.

| Cause | Fix |
|---|---|
| Its rests were over 150 ms, so each was a silence, and began or prolonged a hold. The hold refused most of the next batch, so it rested again. A ping tells a pause from a cut, but took 500 to 750 ms to do so. | A busy connection is pinged after 25 to 50 ms of quiet. The proof now counts from the ping, and no longer from the look at its acknowledgement. |
| A batch in flight was overdue by the pacer's count, which took off only the *average* number in flight. At a low rate that was the whole spare. | [Calls that were not held up are taken off one by one.](overdue-calls.md) |
| A key that was answered at one gateway stayed a retry at the others. | Answers are passed round, as refusals are. |

`harness/audit/run --old-keys --rounds power-loss` had failed three times of three. It then passed, with a million keys.

## Options that we did not build

- **Ignore a silence that follows our own refusals.** This sender rests when half is refused, and another would at the first. No threshold serves both, and a real cut during a recovery would be missed.
- **Lend each bunch the gap before it.** The batch then passes, but the sender speeds up, and is held at the rate that it had while resting.

## Slots in a hold

The audit also found 39 to 63% of on-time tickets refused for 20 s after a gateway's fault. In light traffic a hold leaves 5% above the usual rate, since the organic count of a window may fall short by chance. The book went on offering 16%.

| Change | On-time tickets let in |
|---|--:|
| Book no more than the hold leaves | 61% |
| **And rank booked retries above unmarked first attempts**, among which the hidden retries are | 100% |

Each is one run of `--rounds single-nodes`.

## Waves at thinly loaded gateways

With 160 gateways at three requests a second each, and half of the callers ignoring hints, a simulated stall passed the bound in 4 seeds of 12 (1.216x). The test's own seed had been one of the lucky ones.
A pacer with so little traffic never binds, so only the books do. But a caller counted as on time for 3 s after its slot, and callers with a fixed backoff come in waves, each of which took up three seconds of slots at once.
There, a caller without a ticket now has 1.1 s, which is what a hint in whole seconds explains. The worst of the 12 seeds is then 1.186x, and our own clients finish as many as before.
