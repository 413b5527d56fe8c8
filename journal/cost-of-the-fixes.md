# What the fixes cost at the peak

`./tallowpay drill peak --topology compact` on a quiet AMD EPYC with 32 cores, alternately on release 0.4.0 (391be1ff) and on 421c4a8c. All five promises held in all six runs.

| Commit | Verdicts | p99 (ms) | CPU-µs a request | Checkouts lost to patience |
|---|---|---|---|---|
| 391be1ff | pass, pass, pass | 15.7, 22.9, 34.1 | 155.5, 153.5, 154.1 | 0, 0, 1,420 |
| 421c4a8c | **fail**, pass, pass | 51.2, 16.7, 49.6 | 158.0, 157.3, 153.1 | 2, 20, 1,063 |

The failed run's report was not kept; its p99 of over 50 ms is the likely reason. The higher p99 has not been looked into. Capacity was not measured.
