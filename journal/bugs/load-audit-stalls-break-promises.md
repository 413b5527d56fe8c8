# Stalls in a row break three rows of the audit

**How it showed.** The outside audit, at 1,200 requests a second on eight cores, held these rows under the earlier admission. Under [the admission controller](../admission-core.md) it broke them in these two runs. A third, like the second, broke the last two rows (1.220; 75%) and held the first.

| Row | All 17 rounds, busy machine | Three stalls, nearly idle machine |
|---|---|---|
| Refusal p99 of 100 ms | 7 rounds; about 1,900 ms in the three that it printed | `front-stalls`: 1,876 ms |
| Amplification at the gateways | 1.213, in 7 of 3,653 windows | 1.223, in 7 of 565 |
| A ticket is good where it was given | 13 of 15 rounds; 18% let in at worst | 3 of 3; 62% at worst |

**Causes, from reading only.** The late refusals are 504s at the deadline. A booked retry may wait a second in its line. If a stall then turns it back, `Scheduler.refused` puts it into the path's queue,
though its 2 s cannot outlast the stall. Refusing it there would be late too, so it is the line that must be short. [A flash sale](shop-late-refusal-of-limited-checkout.md) shows the same 504s.
`Lines.takes` also refuses a booked retry whose line is too long. Both suggest that slots are given out faster than the spare pays for them.
`NodeFaultsTest` failed on the same 504s: 6 of 389 refusals, of retries that had been in the line for up to 0.4 s when the ledger crashed. Slots come at 93% of the rate of credit, so chance alone makes such a line.

| Tried, for a booked retry that cannot outlast a stall | Result |
|---|---|
| It may use the overdraft of 16 after 40 ms in the line | That drill passed two runs of two, with a refusal p99 of 8 ms. But keys that are sent twice at once reached 1.23x, since a copy is not charged to an overdrawn account. |
| The same, and it is refused after 60 ms | Eleven tests of the edge failed. |
| **The first, but no overdraft for a second after a copy** | Kept. It shortens the line, and does not bound it: there is no overdraft under the ceiling either. |

With that, one more run of the three stalls still broke all three rows: 1.216, and 64% of tickets at worst.

**Fixed.** [An overdraft](../overdraft-for-booked-retries.md) replaced the line, and that entry has the causes. `SimulatedDrillTest` and `SpareTest.noShortDeadlineIsRefusedLate` guard it.

The other lines have [a page of their own](closes-in-line-refused-late.md).
