# A dependency that is slower, and not saturated

**Problem.** A backend that reports no queueing slows from 5 to 400 ms at 50 calls a second, with room to spare. The inferred limit took
all 395 ms for a queue, cut to its floor of 2, and only there believed the new latency: about 300 refusals over 9 s.

**Cause.** The limit had one piece of evidence that latency is the dependency's own, and had to refuse nearly everything to get it. There is
another that costs nothing: while all calls are admitted, a queue keeps growing, and a slower service does not.

| Option | Result |
|---|---|
| A higher floor | Not built. Four callers with 32 places each are 128 ms of queue at a backend of 1,000 a second. |
| Hold the signal back until two windows agree | Not built. At three times capacity latency doubles in each window, so every added window doubles the peak. |
| Adopt any window that is no slower than the last | Not built. At 2% of overload half the windows are, by chance. |
| **Compare later calls with those under way at the rise** (`Plateau`) | Kept. It delays nothing in a steep overload. |

Calls refused, over eight seeds in simulated time; one caller, 60 s after the change:

| From 5 ms to | Before | With the plateau | And 32 calls as evidence of a stall |
|---|--:|--:|--:|
| 400 ms, 50/s | 256-401 | 5-14 | **0** |
| 100 ms, 500/s | 1,219-1,570 | 0 | 0 |
| 400 ms, 500/s | 3,900-5,525 | 104-126 | 104-126 |
| Exponential around 400 ms, 500/s | 5,554-26,515 | 53-71 | 53-71 |
| Exponential around 400 ms, 50/s | 167-1,534 | 4-427 | 4-427 |
| 400 ms, reached in a ramp of 2 s, 50/s | 246-518 | 259-411 | 259-411 |

The second cause was the stall detector: no answer comes for the first 400 ms, and eight calls in 150 ms were a stall. The adapters now ask for 32,
which is 3% of the smallest window of the retry bound. At 500 a second the first 400 ms still look like a stall, and nothing can tell them from one.

**Not cured:** a ramp that climbs by more than about 100 ms. Latency that keeps growing is what a queue looks like. A peer that sends `Queued-Us` has no such doubt.

**The price** is a later first cut in mild overload. With four callers of a 10 ms backend, p99 over the first 5 s at 1.2 times capacity went from 93-150 to 201-275 ms.
After a minute it is as before (79-101 ms against 82-96). At three times capacity the first 5 s did not change.

**Wrong guess.** At first a plateau was allowed again after 20 windows without a refusal. Mild overload has such gaps, and its lasting p99 at 1.05 times
rose from 133-204 to 213-340 ms. I blamed the adoption of the plateau as the baseline; without any adoption the figures were the same. A wait of 10 s gave 131-192.

## Slower and saturated

The test for the other side of the line found an older fault. With 5 workers (12.5 calls a second) the queue passed the callers' timeout of 2.5 s before
three windows had proved it. Timeouts were no samples, so the limit stayed at 1,024; the gate saw a stall, reopened, and did it all again. Goodput after 80 s was 0
on all eight seeds. Asking for 32 calls left one such seed. A timeout now counts as a sample if the last answers already showed a queue, and goodput is
12 to 14 on all eight. p99 still swings up to the timeout, because the limit doubles whenever the queue is gone.
