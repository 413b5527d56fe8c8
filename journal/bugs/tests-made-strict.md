# Tests that had been eased

**Found by** a review of the history of the tests, which listed them as T5 to T8. [T3 and T4](checkers-made-strict.md) and [T9](load-T9-carts-ignore-hot-merchant.md) have their own pages.

| Test | What was eased | Now |
|---|---|---|
| `CrowdsTest` | A twentieth of a refused crowd is read; it became a tenth. | Restored, and passes. |
| `CatchUpTest` | Six cases left it. | Four are in `LatenessTest`, and `CrowdsTest.andPaymentsAmongOtherRequests` has the time kept for payments. The backlog of a cut was lost, and is back. |
| `SpreadingTest` | The case of a quota of one core was deleted. | Back, as an [expected failure](gateway-quota-keeps-helpers.md). It was first taken to be gone by design, but it fails even while nothing is shed. |
| `EarlyRefusalTest` | 1,000 late requests are booked, where it was 2,000. | Gone by design: [a ration that a hiccup does not draw on](../full-gateway.md) replaced the larger one. Of 3,000 requests that a hiccup held up, a new case requires that all are passed on. Of those that are a second late, exactly 1,000 are booked, and `LatenessTest` pins the 500 a second that follow. |
| `BurstGuardTest` | Deleted with its class. | All five cases are in `PacerTest`. Retries that were held up pass, fresh ones make the room, and a burst is forgotten after the pacer's window of 1.1 s. Three are expected failures. A hiccup displaces 73 retries for 100 late calls, not 80 to 85, and [so passes the bound](load-K19-simulated-amplification.md). A steady wait and a standing queue [cost too many retries](pacer-steady-wait-cuts-spare.md). |
| `PacerTest` | Holds of at most 170 ms. | It was worse than that. All tries of its property shared one clock, so 59 of 60 tested nothing. Each now starts afresh, and the pacer alone reaches 1.21 to 1.235, and 1.2006 with holds of 50 ms. That is an expected failure, under [K19](load-K19-simulated-amplification.md). On a sound link the property holds. |
| `ShoppersWaitTest` | 98% of those who obey finish beside the rude, where others must reach 99%. | At 99% it fails with 98.79%. It is an expected failure; no fix was tried. |
| `WakingTest` | A backlog's deadlines went from 30 s to 10 s. | Refusing them is gone by design: those over 11 s wait. All six backlogs are sent with 30 s again, and open connections must have all served. `ShoppersWaitTest` requires that this makes no burst. The three with new connections [showed a bug](load-woken-gateway-drops-new-connections.md), whose script is expected to fail. |
| `SubsetTest` | Even load was checked only at full load, twice. | Spares idle by design. At any load, no node now carries more than its part of a team, and a grown cluster uses the very nodes that one with a single subset does. |
| `DoorTest` | A ramp replaced a step in latency. | The step is back, with the limit being reached. Without that, a step is by design [a slower dependency](../slower-or-saturated.md), which `SlowerBackendTest` checks. |
| The adapters' tests | 32 calls show a stall, where 8 did. | Gone by design: with 8, [a dependency that has only slowed](../slower-or-saturated.md) is refused its calls, which `SlowerBackendTest` forbids. `DoorTest` requires a stall after exactly 32. The platform's own gates still take exactly 8, in `GateTest`. |
| `TallowpayClientTest` | Fewer than two greetings, where it was exactly one. | Exactly one again, for an attempt that is old enough to ask for room. `IntentionTest` has the young one. |
| `demo.yaml` | Its shoppers wait 21 s. | Kept by design, as the client's default. [A script](load-demo-with-short-deadlines.md) runs the same file at the demo's size with the old 2 s. |
| `NetworkFaultsTest`, the examples | They failed now and then. | The test had [three causes](network-faults-test-fails-by-chance.md). Its scenario on the callers' link is now a script of its own, with the same load and limits. The examples fail beside other load, which is [K20](load-K20-adapters-refuse-after-pauses.md); CI runs them alone. |
| The inferred shares | Pass on three picked seeds of twenty. | A [bug](../inferred-shares.md), with an expected failure over all twenty. |

An independent check found the shared clock. It also holds that the rows which say "gone by design" or "kept" are not as strict as the old tests, which is true: they test the rule that took the old one's place.

A wrong guess: a new case of `PacerTest` expected walk-ins to get the whole spare. They get 0.152, and only booked retries 0.175.

Two tests became weaker when [the advance](edge-advances-add-up.md) and [the holds in light traffic](edge-light-hold-refuses-a-third.md) were undone, as a second check found. Two expected failures of `LightTrafficTest` would
also pass if nothing were served. `AmplificationTest` lost its new case of 64 gateways, of which only the held link is in `OpenAmplificationTest`.

A second reader found that `BalancerRulesTest` had lost its check that a wait which nginx counts ahead was really waited. A connect timeout of 50 ms in the later rounds passed without it, and fails the case of three machines with it.
