# In light traffic, keys in doubt took over a minute to close

**Found by** a model-run outside test.

**How it showed.** Beside 10 checkouts a second, 159 of 200 keys were not closed 15 s after a stall. 0.4.0 closed all in 1.1 s, because it counted each retried close as new.
In simulation, 1,000 closes beside 30 to 60 checkouts a second also broke the bound, with 1.23 to 1.25.

**Cause.** Closes got only the spare as it was earned, 1.75 a second. Yet a window of the bound holds 1,000 calls, and so has room for 200 at once.
The break came from the pacer's overdraft and its quiet allowance, which closes took on top of the spare, and on top of other flows' books.

**Fix.** `Headroom` is one account for the whole edge. For each tier it counts by how much sends have outnumbered first attempts in the last window, over all flows. Gateways tell each other every 100 ms, and at once while it binds.
Under 67 first attempts a second in its flow and 500 in all, an urgent close or a [stuck queue](record-waiters-expire-in-light-traffic.md) may have what is left. Until that advance has left the window, every retry to that tier must fit
into the account. A close that the pacer pays for starts the same watch. At other times the account only counts.

**Test.** `LightTrafficTest`. Without the fix, its cases of late closes, of the larger batch and of two flows fail. The script with `--fewer` (190 keys) closed all within 1.9 s, and with `--marked` within 8.5 s.

**Cost.** Once a window's room is used, that tier gets no retry for up to 1,000 first attempts, which is 100 s at ten a second. Closes go before booked retries, so those can lose their slots. In simulation, 200 closes beside 20 checkouts and
300 edits a second, all of which retry, ended 12 to 23 s later than before, when they passed outside the bound. Each gateway of up to eight sends the others 85 bytes ten times a second, in a message that 0.4.0 ignores.

**Still open, and no fix is possible: more than 200.** The window that begins as the store returns holds 1,000 organic calls. If they are served, it has room for 200 others, and at under 67 a second it lasts over 15 s. So a 201st close
breaks `amplification` if it is sent in time, and `refusal_final` if it is not. Only refusing new checkouts would make room, and `recovery` allows that for a tenth of them. That was not built. The script's own 200 are exactly at the limit:
in two runs of four one key was left over. `--more` has 300.

**Still open, with no attempt: an edge that cannot keep one account.** There is no advance with over eight gateways, while one of them is unheard, or at over 500 requests a second in all. An unheard gateway may be spending the same room.
`LightTrafficTest.withAGatewayDownKeysInDoubtAreStillClosedLate` is expected to fail. Gateways that all restart together forget the account, and may give one window's room twice.

**What failed.**

| Tried | Result |
|---|---|
| An advance for each flow and gateway | [They added up](edge-advances-add-up.md) to 1.4x. |
| No slack for calls on their way | 1,205 calls for 1,004 on real processes. The slack is now the chance in 40 ms of traffic, which is nothing under 13 a second. |
| Counts kept by a lone gateway until it had somebody to tell | The first to join would have been sent all of them, and counted them one by one. Found by reading; `HeadroomTest` has the case. |
| A report for each retry while the account binds | A flood of closes at an idle gateway would have become a flood of reports. Now only a call that takes room is told at once. |
| Counting every call again that a fault held up | On a busy machine, advanced closes met a hiccup and were counted twice, so 19 and 22 of 190 stayed open in two runs of twelve. Now only first attempts are, and ten runs of ten held under the same load. |
| An account that binds only after an advance | `edge-advances-add-up --closes` had 1.202, from the closes' overdraft on top of the edits' book. It now has 1.18. |

**Since [the admission controller](../admission-core.md).** Loans replace `Headroom`, in a fleet of any size and with a gateway down. With `--fewer` all keys closed within 5.3 s. Only the limit of 200 is left.
