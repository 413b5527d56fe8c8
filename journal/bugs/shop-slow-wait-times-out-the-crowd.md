# One slow wait for reserved units timed out a crowd

**Found by** a model-run outside test of [that wait](record-replay-takes-last-unit.md), which caused it.

**How it showed.** With syncs 50 or 100 ms slower, 4% or 13% of the attempts at a scarce product timed out. Before the wait, none did.

**Cause.** A wait ended after 250 ms, and then nobody waited for 5 s, though reservations kept ending. The gateway holds such late refusals until their deadlines.

**Fix.** A checkout waits for half of its remaining time. Waiting stops only while the supply has stood still for 750 ms. One that loses a returned unit to another buyer waits again.
Without that last rule 495 and 158 attempts got 504; with it, 0 and 43 (0.2%), and 0 and 81 checkouts were lost. Each is one run on busy cores. The run with no 504 failed its drill, and its refusals' p99 was 163 ms; that was not traced.

**Cost.** While a frozen group keeps the last units reserved, their other buyers get no definite answer. In a freeze of 8 s under the first rule, 4,152 checkouts were lost, against 909 when they were declined.

**Test.** `StockTest.aBuyerOutwaitsAReservationThatIsOnlySlow`.

The wait for units that stay reserved grew from 250 to 750 ms, once at each ledger. So `buyersDoNotGoOnWaitingForUnitsThatStayReserved`, which allowed 1 s in all, now allows one wait of under 900 ms for each ledger.

## With syncs 100 ms slower

Some still timed out. A reservation can take four commits in a row to end, so slow commits alone passed for a standstill.
The 750 ms now begin after four times as long as the latest waiter's own call took, and a checkout waits for three quarters of its time. The two changes were measured only together, with [the script](../../harness/finds/shop-slow-wait-times-out-the-crowd/run) on three cores:

| | Before, one run | After, three runs |
|---|--:|--:|
| Attempts that timed out | 1.5% | 0.0, 0.1, 0.0% |
| Good at the first attempt | 98.38% | 99.72, 99.89, 99.95% |
| Checkouts lost, of 11,900 | 18 | 31, 7, 0 |

**Cost.** Waiters keep their places longer, and have less time left to pay.

**Test.** `StockTest.aBuyerWaitsLongerWhileEveryCallOfTheStoreIsSlow` failed before.

**Open.** The script asks for 99.99%, and is still expected to fail. The rest was not traced.
