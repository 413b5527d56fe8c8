# Tests that had been eased

**Found by** a review of the history of the tests, which listed them as T5 to T8. [T3 and T4](checkers-made-strict.md) and [T9](load-T9-carts-ignore-hot-merchant.md) have their own pages.

| Test | What was eased | Now |
|---|---|---|
| `CrowdsTest` | A twentieth of a refused crowd is read; it became a tenth. | Restored, and passes. |
| `CatchUpTest` | Six cases left it. | Four are in `LatenessTest`, and `CrowdsTest.andPaymentsAmongOtherRequests` has the time kept for payments. The backlog of a cut was lost, and is back. |
| `SpreadingTest` | The case of a quota of one core was deleted. | Gone by design: [helpers now stay while requests are shed](full-gateway.md), which a quota cannot be told from. The other cases pin that rule. |
| `EarlyRefusalTest` | 1,000 late requests are booked, where it was 2,000. | Gone by design: one ration replaced two, and a warm gateway serves all that a hiccup held up. Both tests are exact. |
| `BurstGuardTest` | Deleted with its class. | `PacerTest` had no case of requests that waited unread. It now has them: they displace retries, and only for a second. A steady wait of 60 ms used to cost nothing and now cuts the spare to 0.118, which a case pins. The cases of a standing queue and of held-up retries were not ported. |
| `PacerTest` | Holds of at most 170 ms. | It was worse than that. All tries of its property shared one clock, so 59 of 60 tested nothing. Each now starts afresh, and the pacer alone reaches 1.21 to 1.235, and 1.2006 with holds of 50 ms. That is an expected failure, under [K19](load-K19-simulated-amplification.md). On a sound link the property holds. |
| `ShoppersWaitTest` | 98% of those who obey finish beside the rude, where others must reach 99%. | At 99% it fails with 98.79%. It is an expected failure; no fix was tried. |
| `WakingTest` | A backlog's deadlines went from 30 s to 10 s. | Gone by design: those over 11 s wait and are all served, which its next case requires. `AmplificationTest` holds a woken gateway to the bound. |
| `SubsetTest` | Even load was checked only at full load, twice. | Spares idle by design. At any load, no node now carries more than its part of a team, and a grown cluster uses the very nodes that one with a single subset does. |
| `DoorTest` | A ramp replaced a step in latency. | The step is back, with the limit being reached. Without that, a step is by design [a slower dependency](slower-or-saturated.md), which `SlowerBackendTest` checks. |
| The adapters' tests | 32 calls show a stall, where 8 did. | Gone by design, for the same reason. The tests have the number, and not the constant. |
| `TallowpayClientTest` | Fewer than two greetings, where it was exactly one. | Exactly one again, for an attempt that is old enough to ask for room. `IntentionTest` has the young one. |
| `demo.yaml` | Its shoppers wait 21 s. | Kept, as the client's default. `ledger-stall` is the same drill with the old 2 s and three more thresholds. |
| `NetworkFaultsTest`, the examples | They failed now and then. | Unchanged. The test had [three causes](network-faults-test-fails-by-chance.md). The examples fail beside other load, which is [K20](load-K20-adapters-refuse-after-pauses.md); CI runs them alone. |
| The inferred shares | Pass on three picked seeds of twenty. | A [bug](inferred-shares.md), with an expected failure over all twenty. |

An independent check found the shared clock. It also holds that the rows which say "gone by design" or "kept" are not as strict as the old tests, which is true: they test the rule that took the old one's place.

A wrong guess: a new case of `PacerTest` expected walk-ins to get the whole spare. They get 0.152, and only booked retries 0.175.

Two tests became weaker when [the advance](edge-advances-add-up.md) and [the holds in light traffic](edge-light-hold-refuses-a-third.md) were undone, as a second check found. Two expected failures of `LightTrafficTest` would
also pass if nothing were served. `AmplificationTest` lost its new case of 64 gateways, of which only the held link is in `OpenAmplificationTest`.
