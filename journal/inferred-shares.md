# Sharing a bottleneck whose queue must be inferred

**Problem.** Four callers each offer 750 calls a second to a backend that serves 1,000. With reported delay each gets within 20% of 250. With
inferred delay the test's three seeds gave 0.57 to 1.71 times that, and twenty seeds gave 0.31 to 3.00.

Printing each caller's baseline showed two causes:

1. Baselines differ by about 1 ms. The queue settles exactly at the target, so it is under the target for one caller, who adds 1 in every window, and
   over it for the rest.
2. A caller whose very first call is queued learns a baseline 10 ms too high. The others yield until it refuses nothing, and then it takes their queue
   for the backend's own latency. Delay-based TCP has the same latecomer problem.

A third guess, that a caller at the floor learns the others' queue, was wrong: no caller learned anything there.

**Options**, in simulated time: the least and greatest part of any caller, and how many of 20 seeds stayed within 45% of equal.

| | Cold, 10 ms calls | Cold, 100 ms calls | Warm for 10 s, 10 ms calls | Warm, 100 ms calls |
|---|---|---|---|---|
| Before | 0.31-3.00, 4 | 0.18-2.82, 2 | 0.53-1.73, 11 | 0.60-1.62, 18 |
| See the queue 50 ms late | 0.31-3.00, 11 | 0.20-2.76, 2 | 0.67-1.48, 19 | 0.61-1.58, 18 |
| See it 100 ms late | 0.31-3.00, 14 | 0.18-2.78, 2 | 0.75-1.32, 20 | 0.61-1.53, 19 |
| **The same, only while refusing calls** | 0.32-3.00, 14 | 0.18-2.77, 2 | 0.74-1.31, 20 | 0.60-1.56, 18 |
| See it one round trip late (8 seeds) | 0.32-3.00 | 0.80-1.29, but p99 780 ms for 176 | | |
| Drain the queue together every 10 s, and measure again | 0.33-2.90 | 0.66-1.41, but p99 up to 437 ms | | |

A lag makes the queue swing by more than the baselines differ, so all callers cut together. It costs 6 ms of p99 at three times capacity.
At 1.2 times, where limits bind only now and then, a constant lag raised the worst p99 from 87 to 110 ms; lagging only while refusing gives 89. Scaled to the round trip it also
works for slow calls, and the swing becomes an oscillation.

Draining, as BBR does, is the only option that can correct a baseline. But a caller that refuses nothing has no reason to join in, and one that joins
late sees a short queue and doubles its limit. Two versions, of about 40 lines, did not cure the second cause, and were not kept.

A target that rises as a caller's limit falls was not built. A backend that has merely become slower would then hold every limit at some small value
above the floor, where the baseline is never learned again.

Two later attempts went for the second cause, with cold callers on 20 seeds:

| | 10 ms calls | Worst p99 | 100 ms calls | Worst p99 |
|---|---|--:|---|--:|
| As it is by now | 0.01-2.99, 14 | 2,498 ms | 0.18-2.73, 2 | 212 ms |
| The baseline drifts up only while latency is within its noise | 0.42-2.65, 14 | 92 ms | 0.18-2.73, 2 | 212 ms |
| The same, and it begins at the least of 16 calls | 0.42-2.65, 14 | 92 ms | 0.58-2.11, 14 | 176 ms |

Both pass `InferredDelayLimitTest` and `SlowerBackendTest`. Neither was kept: six seeds stay unequal, and a lower baseline may refuse calls of a healthy backend whose latency is mixed or creeps up, which was not measured.

**Still open.** The second cause, and cold callers of slow backends. In a few cold seeds p99 also ends far above the target (up to 2.3 s
before the change and 0.5 s after), which was not traced. A peer that sends `Queued-Us` has neither problem.
