# The checks after the last fix

All but the timed drills ran on 4df7c034, whose product is that of the commit that adds this page. Each ran once, on cores of its own beside the others.

## The outside audit

`harness/audit/run` on 16 cores **passed**, with 439,797 requests and 17 rounds of faults. The gateways got at most 1.191x from our own callers, and the tiers behind them 1.138x. The slowest of 6,568 closes took 7.9 s.
Its rows on tickets and on graceful stops held. On four cores, [they break](bugs/scripts-run-again.md). `--sale`, `--chores`, `--crowds` and `--changes` were not run.

## A record under faults

A model-run outside test recorded 40,055 requests, 18,635 of them writes, on three hosts that shared eight cores, with a mock of S3. The faults were kills, pauses, cuts, power cuts, emptied disks, wrong clocks, a slow archive, a growth and a shrinking. Its checker caught 18 of 18 planted errors.

| Promise | Result |
|---|---|
| Nothing lost, doubled or wrongly answered; the books balance | Held |
| Recovery in 15 s | Held where it could be judged, in at most 6 s. After five of the twelve faults it was not seen before the next began or the run ended. |
| A key closes in 15 s | **Broken** after four faults, and some had not closed when the wait ended. The traffic was light, as in [the known limit](bugs/record-closes-starve-in-light-traffic.md), but that cause was not shown. |
| Refusals take 100 ms at p99 | **Broken** in one storm, with 885 ms. A growth under faults had 305 ms. |

## Upgrades

| From | Acknowledged writes after the upgrade, and after a kill | In its restored backup |
|---|--:|--:|
| 5835c905 | 1,020 | 674 |
| 9305d1e7 | 971 | 653 |
| 8d5550c9 | 2,143 | 716 |

None was missing or different. Each cluster had one host and two groups.

## The demo

`./tallowpay demo` from a fresh clone on eight cores kept all five promises, at 1.17x against the naive policy's 9.52x.

## Timed drills

Each commit ran three times, alternately with 1120b0c4, on 32 cores of their own, at 80,000 requests a second. No run had a wrong write or a late start. "Withheld" is the CPU time that the machine's host kept back.

`./tallowpay drill peak --topology tallowpay`:

| Commit | Verdict | Withheld (s) | Worst tier | Recovery (s) | Refusal p99 (ms) | CPU-µs a request |
|---|---|--:|--:|--:|--:|--:|
| 8d5550c9 | **Fail:** overloaded before the stall, and a close took 27 s | 1,411 | 1.165x | 0.32 | 19 | 279 |
| 8d5550c9 | Pass | 18 | 1.168x | 0.08 | 12 | 200 |
| 8d5550c9 | Pass | 57 | 1.169x | 0.07 | 12 | 214 |
| 1120b0c4 | **Fail:** `recovery` | 274 | 1.167x | 15.5 | 51 | 199 |
| 1120b0c4 | **Fail:** overloaded before the stall | 585 | 1.165x | 0.08 | 18 | 267 |
| 1120b0c4 | Pass | 30 | 1.167x | 0.08 | 12 | 190 |

On `compact`, with all gateways, the store's leaders and then every node crashing for 4 s:

| Commit | Verdicts | Worst tier | Back after every node (s) | Refusal p99 (ms) | CPU-µs a request |
|---|---|---|---|---|---|
| 882b99bc | Pass, **fail**, pass | 1.175x, [**1.211x**](bugs/load-crash-of-all-passes-the-bound.md), 1.199x | 2.3, 2.3, 2.3 | 17, 29, 33 | 173, 172, 167 |
| 1120b0c4 | Pass, pass, pass | 1.180x, 1.173x, 1.171x | 2.5, 2.5, 2.5 | 18, 16, 30 | 188, 180, 160 |

The fault matrix was not run.

## Each promise

The numbers are those of [the list](promise-list.md), and the sorting is model-labelled. A promise counts as broken if any [known issue](../docs/known-issues.md) breaks any part of it, even one that takes a rare fault.

| State | Promises |
|---|---|
| Held, as far as the checks above or the outside tests of 8d5550c9 tried them | B1, M1, M2, M7, M8, M9, M10, M11, M14, M15, K1, K2, K6, K8, S1, S5, S9, S15, O5, A1, A2, A3, A7, A8, I1, I2, I7, C2, C3, C5, P6, P8, P12, R1, R4, R6, R7, R9 |
| Broken | B2, B3, B4, B5, B6, B7, B8, B10, M3, M4, M5, S7, S12, S14, S16, O1, O2, O3, O4, O8, O9, O10, A5, A9, I6, C4, L2, L6, P2, P10, R8 |
| Not tested from outside on this code. Most have tests in CI. | B9, B11, M6, M12, M13, M16, K3, K4, K5, K7, S2, S3, S4, S6, S8, S10, S11, S13, O6, O7, O11, O12, O13, A4, A6, I3, I4, I5, I8, I9, I10, C1, C6, L1, L3, L4, L5, L7, P1, P3, P4, P5, P7, P9, P11, P13, P14, R2, R3, R5, H1, H2, H3, H4, H5, H6, H7, H8 |

B2 breaks only if every witness of a write goes back to an old copy. S14 is now about 215 bytes.

## Leads that nobody followed

- A base that a wrong leader has uploaded may stay in the archive after that leader is outvoted.
- With five replicas on three hosts and one host dead, one wrong clock may become the median.
- A group without a mark seems to skip the wait for the archive at a cold start. A write of a mark that hangs blocks the later ones ([it did](bugs/archive-one-hung-call-ends-the-marks.md)).
- If the control group's disk goes back across two runs of `replace`, `status` calls the newest data old. Nothing was lost in one run.
- Two callers that send batches of 60 brought 429s to a healthy cluster, for a tenth of the requests, on busy cores.
- In simulation, a proxy that resends a dead gateway's requests with fresh deadlines gives about 1.5x, as does a gateway's restart after 72 s.
