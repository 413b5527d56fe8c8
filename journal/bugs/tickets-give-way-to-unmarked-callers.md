# Tickets gave way where unmarked callers could have

**Found by** a report that a test of admission had been eased from 95 to 90%, and another's workload changed. Neither it nor the history names them. The only limit of 90% that fits is the share of tickets kept in `SimulatedDrillTest`.

**How it showed.** At 95%, two of its four seeds failed, with 92.0 and 94.3%.

**Cause.** Under the ceiling a booked retry gave way whenever the line was nearly full, to keep a marked first attempt's place. But where a good part of the traffic is unmarked, that is refused first, and makes the room.

| Rule; seeds 1 to 40 of `DesignComparison silence` | Tickets kept | The two seeds | Served first time |
|---|--:|---|--:|
| Before | 98.4% | 92.0%, 94.3% | 98.86% |
| No giving way while demand is over the ceiling | 98.9% | 97.8%, 94.3% | 98.87% |
| Only while all in the line are marked | 98.6% | 92.0%, 97.0% | 98.87% |
| Never. Two cases of `AmplificationTest` with only marked callers fail. | 99.1% | 98.1%, 99.7% | 98.86% |
| **Only where unmarked traffic is less than the slots** | 99.1% | 98.1%, 99.7% | 98.86% |

**Test.** `SimulatedDrillTest.aSilenceInFiveLightFlowsKeepsThePromisesAndTheTickets`, at 95%.

**The workload was not found.** `GrowthTest` and `OverdueTest` have even arrivals where the tests that they replaced had random ones, but `SurgeTest` and `JumpingRateTest` have those workloads.
