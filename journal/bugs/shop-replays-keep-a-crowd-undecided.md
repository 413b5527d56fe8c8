# Buyers who keep resending leave a crowd undecided

**Found by** a note that 400 waiters beside buyers who resend had left 90 checkouts undecided. That run's set-up is lost. The figures here are from the tiers' simulation, with deadlines of 2 s.

**How it shows.** Earlier buyers send their paid keys again, 20 ms after each answer, while 400 others come. Nothing has failed, and no key gets a wrong answer.

| Resenders | Units left | Delay of each message | Paid | Declined | Undecided |
|--:|--:|--:|--:|--:|--:|
| 20 | 20 | 20 ms | 20 | 380 | 0 |
| 100 | 100 | The default | 100 | 300 | 0 |
| 100 | 100 | 20 ms | 99 | 0 | 301 |
| 400 | 100 | 20 ms | 87 | 0 | 313 |
| 400 | 400 | 20 ms | 361 | 0 | 39 |

**Cause.** [A replay reserves](record-replay-takes-last-unit.md) before its key is looked up. In each undecided case units stayed unsold, so nobody could be declined. That replays take them before the waiters' next read is inferred, and was not traced.

**Still open.** No fix was tried. Looking a key up first would be a third call for every limited checkout, and keeping returned units for the waiters needs a queue in the store, which is a new format.

**Test.** `StockTest.butNotWhileEarlierBuyersKeepResending` is expected to fail. Without the resenders, all 400 are decided.
