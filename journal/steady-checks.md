# Steady and shorter checks

Three full runs in a row each failed on another test, and a run took 43 minutes. This is the search for the next failures, and what was done about the time.

## The search

Test classes were repeated, each in a JVM of its own, on 16 cores that other work kept at a load of 70 to 230. The newer tests were also read for races. Every jqwik property has a fixed seed.

| Tests | Runs | Failures |
|---|--:|---|
| 103 classes of the modules, mostly the store's and the gateway's | 211 | None |
| The JavaScript client and the marketplace example, with Chromium | 1 | None |
| `MarketplaceTest`, `RevokedTokenTest`, `LostRegionTest`, `HoldsWithoutArchiveTest`, `MarketBooksTest`, `GrowthTest` | 1 each | None |
| `ClientLibraryTest`, `OnCallTest`, `StrandedSlotsTest`, `BackupTest` | 1 each | One case of each, at a load of about 200 |
| The scenario of `AbortedDrillTest` with few descriptors, on eight quiet cores | 4 | Three broke the bound, which the test accepted. The fourth would have failed it |

One run of a system test shows little. The other system tests were not run.

| Failure | Wrong | Now |
|---|---|---|
| The broken bound | The product | [Fixed](bugs/woken-gateway-starts-no-ceiling.md). The test demands the bound. |
| A stall of the generator left the refusals' p99, of 121 ms, in doubt | The test. It accepted `recovery` as held or broken, and failed between the two | It accepts that one doubt, and demands the exit code that follows from the findings. A second model read the change. `recovery` may still go either way, since [its bug](bugs/load-few-descriptors-keep-goodput-down.md) depends on timing. |
| `ClientLibraryTest`: a read of the feed got 504 | The test. A ledger gives that read one second, and the refusal has no ticket, so the client does not repeat it | The test repeats it after 503 or 504. So does `OpenApiTest`, which had the same single read. |
| `OnCallTest`: the flood was never refused | Its one caller needed 375 ms a request, and so stayed under its limit of five a second | **Unchanged.** It needs answers within 200 ms. |
| `StrandedSlotsTest`: a move outlasted four waits of 10 s. `BackupTest`: 300 checkouts took over 90 s | Probably neither, at 14 runnable threads a core. Not traced | **Unchanged.** |

`GatewayBytesTest` and `CheckoutCostTest` have their limits above the counts of unoptimised code, so a late compiler should not fail them. The offer of `MarketplaceTest` needs one checkout within 5 s, and held at a load of 86.

## The time

The gains are estimates from the stages' earlier times. None was measured by itself. `./tallowpay test` now prints each stage's time.

| Change | Estimated gain |
|---|--:|
| `RecoverySimulationTest` takes 280 s, and began last in its module. It and three modules in simulated time run beside the others at the lowest priority. The longest modules begin first | 4 min |
| The scripts' linters run beside the build, and Java's beside the JavaScript tests | 2 min |
| The seven drills of broken builds are two classes. At most four drills still run at once | 1.5 min |

That misses the goal of 25 minutes by about ten. These were considered and left:

- **More system tests at once, or simulations beside them.** The failures above came with crowding.
- **The longest system tests first.** Surefire's `balanced` order needs a file of times that each run rewrites. The reversed alphabet would trade `StrandedSlotsTest` at the end for `BackupTest`, which took as long.
- **The examples beside the finds.** It would save 1.5 minutes, but the examples judge time.
- **Two builds at once.** Maven 3.8 does not guard its local repository between processes.

## Scripts that cannot fail CI

Of the 38 scripts in `open.txt`, CI runs four. The newest is `load-replays-pass-the-bound`, which only counts calls: 3.00 in three runs of three, and 1.00 in its control.
Of the other 34, 19 need a quiet machine, and 15 are marked `sometimes`. Two of those only run a tagged Java test, which CI runs itself.
