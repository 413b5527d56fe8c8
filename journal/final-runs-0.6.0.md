# The final runs of 0.6.0

[Capacity](where-the-time-goes.md#with-paced-merges-and-larger-heaps-3013d03d), [the drills at full size](at-scale-0.6.0.md) and [the outside checks](outside-checks-0.6.0.md) have entries of their own.

## The matrix

**It was not finished, and only 24 of its 112 cases ran under fair conditions.** 21 of those kept the five promises. Three failed by the p99 of their refusals.

`./tallowpay matrix --topology small --capacity 41765 --chain 6 --part I --parts 19` gives 35,500 checkouts a second on eight cores, the lower of [the two loads of 0.4.0](final-runs-0.4.0.md#the-matrix).
Two searches for capacity held only 30,000 and 32,000 that day, while the host took 15% of the CPU. A third, on shared cores, held nothing.

**Wrong guess:** that it would take half an hour. A drill of six cases takes six minutes, nearly half of them for its audit. So the whole needs two hours of eight quiet cores, and the machine had other work.

These ran on f0f05ff1, on cores of their own, of which the host took 0.6 to 0.8:

| Case | Recovery, s | Worst load | Refusal p99, ms | Verdict | Remarks |
|---|--:|--:|--:|---|---|
| freeze-gateway-4s | 1.0 | 1.159 | 54 | pass |  |
| crash-leaders-10s | 0.1 | 1.186 | 45 | pass |  |
| clock_step-pricing-4s | 0.1 | 1.023 | 12 | pass |  |
| drop-gateway-10s | 0.2 | 1.162 | 41 | pass |  |
| delay-pricing-4s | 0.1 | 1.190 | 128 | fail | recovery |
| chaos-4 | 0.0 | 1.062 | 8 | pass |  |
| freeze-gateway-10s | 1.4 | 1.155 | 54 | pass | missed the goal of 1 s |
| cpu_starvation-gateway-4s | 0.1 | 1.174 | 24 | pass |  |
| clock_step-pricing-10s | 0.1 | 1.015 | 0 | pass |  |
| drop-pricing-4s | 0.1 | 1.181 | 5 | pass |  |
| delay-pricing-10s | 0.1 | 1.174 | 20 | pass |  |
| chaos-5 | 12.4 | 1.172 | 78 | pass |  |
| freeze-pricing-4s | 0.1 | 1.172 | 8 | pass |  |
| cpu_starvation-gateway-10s | 0.1 | 1.160 | 23 | pass |  |
| clock_step-ledger-4s | 0.1 | 1.013 | 0 | pass |  |
| drop-pricing-10s | 0.1 | 1.176 | 6 | pass |  |
| delay-ledger-4s | 0.1 | 1.182 | 35 | pass |  |
| chaos-6 | 0.1 | 1.169 | 91 | pass |  |
| freeze-pricing-10s | 1.7 | 1.142 | 10 | pass | missed the goal of 1 s |
| cpu_starvation-pricing-4s | 0.1 | 1.107 | 111 | fail | recovery |
| clock_step-ledger-10s | 0.1 | 1.023 | 0 | pass |  |
| drop-ledger-4s | 0.2 | 1.174 | 13 | pass |  |
| delay-ledger-10s | 0.1 | 1.172 | 79 | pass |  |
| chaos-7 | 0.1 | 1.169 | 1949 | fail | recovery |

These ran on e2cbcf46, beside the test suite or three other drills, and the host took up to 1.5 cores. **Each of these clusters was overloaded before its first fault,** which is what `warm_checkouts` means. So they show little about recovery.
No write was lost, doubled or wrongly answered in any of the 60. `refusal_final` failed because one close took over 15 s. Five more drills were stopped early, or failed in the same way, and are not listed.

| Case | Recovery, s | Worst load | Refusal p99, ms | Verdict | Remarks |
|---|--:|--:|--:|---|---|
| freeze-ledger-4s | 8.0 | 1.014 | 155 | fail | recovery; warm_checkouts; missed the goal of 1 s |
| cpu_starvation-pricing-10s | 0.1 | 1.131 | 273 | fail | recovery; warm_checkouts |
| clock_step-store-4s | 0.1 | 1.131 | 237 | fail | recovery; warm_checkouts |
| drop-ledger-10s | 0.1 | 1.132 | 24 | fail | warm_checkouts |
| delay-store-4s | 0.1 | 1.177 | 333 | fail | recovery; warm_checkouts |
| chaos-8 | 0.0 | 1.174 | 65 | fail | warm_checkouts |
| freeze-ledger-10s | 0.1 | 1.583 | 2642 | fail | refusal_final; no_expired_work; warm_checkouts |
| cpu_starvation-ledger-4s | 0.1 | 1.020 | 221 | fail | refusal_final; no_expired_work; warm_checkouts |
| clock_step-store-10s | 0.1 | 1.033 | 686 | fail | refusal_final; no_expired_work; warm_checkouts |
| drop-store-4s | 2.0 | 1.341 | 1290 | fail | refusal_final; no_expired_work; warm_checkouts; missed the goal of 2 s |
| delay-store-10s | 0.1 | 1.065 | 681 | fail | refusal_final; no_expired_work; warm_checkouts |
| chaos-9 | 19.3 | 1.098 | 1587 | fail | refusal_final; no_expired_work; warm_checkouts; missed the goal of 15 s |
| freeze-store-4s | 3.8 | 1.053 | 952 | fail | recovery; warm_checkouts; missed the goal of 1 s |
| cpu_starvation-ledger-10s | 0.1 | 1.038 | 479 | fail | recovery; warm_checkouts |
| slow_sync-store-4s | 0.1 | 1.105 | 106 | fail | recovery; warm_checkouts |
| drop-store-10s | 0.1 | 1.172 | 108 | fail | recovery; warm_checkouts |
| hold-gateway-4s | 0.1 | 1.184 | 27 | fail | warm_checkouts |
| chaos-10 | 0.1 | 1.118 | 75 | fail | warm_checkouts |
| freeze-store-10s | 5.4 | 1.043 | 93 | fail | warm_checkouts; missed the goal of 1 s |
| cpu_starvation-store-4s | 0.1 | 1.107 | 164 | fail | recovery; warm_checkouts |
| slow_sync-store-10s | 4.8 | 1.151 | 201 | fail | recovery; warm_checkouts; missed the goal of 2 s |
| drop-leaders-4s | 9.6 | 1.148 | 232 | fail | recovery; warm_checkouts; missed the goal of 2 s |
| hold-gateway-10s | 0.9 | 1.166 | 168 | fail | warm_checkouts |
| chaos-11 | 9.1 | 1.167 | 545 | fail | recovery; warm_checkouts |
| freeze-leaders-4s | 10.1 | 1.126 | 392 | fail | recovery; warm_checkouts; missed the goal of 1 s |
| cpu_starvation-store-10s | 0.5 | 1.151 | 74 | fail | warm_checkouts |
| stalled_sync-store-4s | 10.3 | 1.137 | 224 | fail | recovery; warm_checkouts; missed the goal of 2 s |
| drop-leaders-10s | 10.9 | 1.151 | 369 | fail | recovery; warm_checkouts; missed the goal of 2 s |
| hold-pricing-4s | 5.5 | 1.153 | 134 | fail | recovery; warm_checkouts; missed the goal of 2 s |
| chaos-12 | 0.1 | 1.167 | 246 | fail | recovery; warm_checkouts |
| freeze-leaders-10s | 87.8 | 1.155 | 251 | fail | recovery; warm_checkouts; missed the goal of 1 s |
| rolling_restart-gateway-4s | 65.7 | 1.223 | 238 | fail | amplification; recovery; warm_checkouts; missed the goal of 5 s |
| stalled_sync-store-10s | 33.8 | 1.185 | 186 | fail | recovery; warm_checkouts; missed the goal of 2 s |
| reset-gateway-4s | 12.8 | 1.177 | 155 | fail | recovery; warm_checkouts; missed the goal of 2 s |
| hold-pricing-10s | 11.5 | 1.137 | 61 | fail | warm_checkouts; missed the goal of 2 s |
| chaos-13 | not seen | 1.150 | 453 | fail | recovery; warm_checkouts; missed the goal of 15 s |

## Other policies

`ledger-stall` on `small` at 69,752 checkouts a second, on 4d1fa079, once each and side by side on eight cores each. The p99 was over 100 ms before the stall, so this is an overloaded cluster, and all four fail.

| Policy | Finished of the stall's checkouts | Lost in all | Recovery | Kept the bound |
|---|--:|--:|---|---|
| `coordinated` | 47.6% | 153,171 | 0.1 s | Yes |
| `netflix` | 70.1% | 168,507 | 0.1 s | No: 1.9x |
| `resilience4j` | 85.6% | 112,612 | Not seen | No: 1.7x |
| `naive` | 2.2% | 2,372,700 | Not seen | |

## Ordinary days and sick hosts

On 4d1fa079, on an otherwise idle machine, once each unless two figures are given.

| Run | Result |
|---|---|
| A sale after a lull; growing bursts | Nobody lost; p99 7.5 and 7.6 ms |
| That sale behind nginx, with dated keys | None of 74,467 refused |
| The same, undated | **33,905 of 74,601 lost** |
| A dead host of six | Nobody lost; p99 1.7 and 1.1 times the usual |
| A host that is ten times slower | Nobody lost; p99 **9.2** and 0.6 times the usual |
| An ordinary mix on eight cores | p99 16.0 ms |
| The peak's stall, with waiting shoppers | Nobody lost; back in 0.1 s; p99 33.4 ms before it |
