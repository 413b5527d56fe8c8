# Eased tests and allowances

A model-run review of 9305d1e7 listed the tests that had been eased after they failed, and what the checker excuses. This is what became of each.

| Test or allowance | Now |
|---|---|
| `SimulatedDrillTest`: 90% of tickets kept, not 95% | Restored. Two seeds then failed, and [were fixed](bugs/tickets-give-way-to-unmarked-callers.md). |
| A second admission test, with an eased workload | **Open.** The report names no test, and it was not found. |
| `DamagedFolderTest` no longer flipped a frame's header | `aRottedFrameHeaderStopsNoRebuildAndItsSegmentIsDropped` has that case. |
| The simulation left out seed 963's fault | The bug is fixed. Its `Machine.diskSound` is narrower than before, and `LateFounderTest` is the expected failure for that. |
| `StockTest`: buyers of reserved units waited 1 s in all | [Eased with a fix](bugs/shop-slow-wait-times-out-the-crowd.md) that made the wait longer. A second reader had each wait bounded. |
| `BlockedDiskTest` sends its flood 64 at a time | **Open.** Not restored. |
| `AbortedDrillTest` accepts a broken promise when descriptors are short | **Open.** The gateway shares the drill's limit. |
| Raft's judge forgets some votes; `RotationTest`'s woken spare; `FetchTest`'s second read; the floor under a script's 100% | **Open.** Nobody else has judged them. |
| Five tests accept no definite answer for a top-up whose shopper's group is down | They follow the changed promise: a 201 can be spent at once. |
| The examples' check passed on nothing | Fixed. |
| Two expected failures of `LightTrafficTest` would pass on nothing | They are ordinary tests now, and count what was served. |
| Expired waiters on healthy paths; one good second; `recovery_999_s` without reads | [Fixed](bugs/checker-excuses-too-much.md), each with a planted error. |
| Known issues and expected failures could differ | `harness/finds/run-all` matches scripts and tagged Java tests with them, one to one. |
| Most scripts of open bugs may give either result | **Open** for those that `open.txt` marks `sometimes` or `alone`. |

## Where the documents disagreed

| Topic | Settled |
|---|---|
| `Retry-Ticket` holds at any gateway; `Spent-Seconds` may have more terms | OpenAPI now says what the gateway does. |
| `Attempt: 0`; a quoted key's length; `balance` as int64 | The first two are described. `balance` keeps its format, and a note, since generators make 32 bits of a plain integer. |
| nginx's errors had no `X-Request-Id` | [Fixed in the file](bugs/nginx-differs-from-the-manual.md). |
| nginx "loses no checkouts" | **Open** in part: a known issue has what is left. |
| A key's 24 hours; a gateway's 30 and 32 s; alerts that do not wait | The pages now agree. |
| An appointment for every refusal; a lost top-up's credit; old history's cost; three damaged replicas | The pages already agreed in 1120b0c4. |
| `replace --host` can leave two store hosts | [Fixed](bugs/replace-adds-second-store-host.md). |
