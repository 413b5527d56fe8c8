# Tests that had been eased

**Found by** a review of the history of the tests, which listed them as T5 to T8. [T3 and T4](checkers-made-strict.md) and [T9](load-T9-carts-ignore-hot-merchant.md) have their own pages.

| Test | What was eased | Now |
|---|---|---|
| `CrowdsTest` | A twentieth of a refused crowd is read; it became a tenth. | Restored, and passes. |
| `CatchUpTest` | Six cases left it. | Four are in `LatenessTest`, and `CrowdsTest.andPaymentsAmongOtherRequests` has the time kept for payments. The backlog of a cut was lost, and is back. |
| `SpreadingTest` | The case of a quota of one core was deleted. | Gone by design: [helpers now stay while requests are shed](full-gateway.md), which a quota cannot be told from. The other cases pin that rule. |
| `EarlyRefusalTest` | 1,000 late requests are booked, where it was 2,000. | Gone by design: one ration replaced two, and a warm gateway serves all that a hiccup held up. Both tests are exact. |
| `BurstGuardTest` | Deleted with its class. | `PacerTest` had no case of requests that waited unread. It now has three: they displace retries, and only for a second. |
| `PacerTest` | Holds of at most 170 ms. | Kept. With 190 ms a window reached 1.21: the held calls alone are 1.19, and a pacer cannot recall the retries that it sent before it could see the hold. The gate closes after 90 ms, and `AmplificationTest` has gate and pacer together under holds of seconds. |
| `WakingTest` | A backlog's deadlines went from 30 s to 10 s. | Gone by design: those over 11 s wait and are all served, which its next case requires. `AmplificationTest` holds a woken gateway to the bound. |
| `SubsetTest` | Even load was checked only at full load, twice. | Spares idle by design. At any load, no node now carries more than its part of a team, and a grown cluster uses the very nodes that one with a single subset does. |
| `DoorTest` | A ramp replaced a step in latency. | The step is back, with the limit being reached. Without that, a step is by design [a slower dependency](slower-or-saturated.md), which `SlowerBackendTest` checks. |
| The adapters' tests | 32 calls show a stall, where 8 did. | Gone by design, for the same reason. The tests have the number, and not the constant. |
| `TallowpayClientTest` | Fewer than two greetings, where it was exactly one. | Exactly one again, for an attempt that is old enough to ask for room. `IntentionTest` has the young one. |
| `demo.yaml` | Its shoppers wait 21 s. | Kept, as the client's default. `ledger-stall` is the same drill with the old 2 s and three more thresholds. |
| The inferred shares | Pass on three picked seeds of twenty. | A [bug](inferred-shares.md), with an expected failure over all twenty. |

A wrong guess: a new case of `PacerTest` expected walk-ins to get the whole spare. They get 0.152, and only booked retries 0.175.
