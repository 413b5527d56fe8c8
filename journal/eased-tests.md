# Eased tests and allowances

A model-run review of 9305d1e7 listed the tests that had been eased after they failed, and what the checker excuses. This is what became of each.

| Test or allowance | Now |
|---|---|
| `SimulatedDrillTest`: 90% of tickets kept, not 95% | Restored. Two seeds then failed, and [were fixed](bugs/tickets-give-way-to-unmarked-callers.md). |
| A second admission test, with an eased workload | **Not identified.** The report names no test. In the commit that eased the first, three cases left passing tests of `AmplificationTest`: two seeds of 160 gateways, and one frozen gateway of twelve. All three are expected failures with known issues. Earlier drafts of that commit are not in the history. |
| `DamagedFolderTest` no longer flipped a frame's header | `aRottedFrameHeaderStopsNoRebuildAndItsSegmentIsDropped` has that case. |
| The simulation left out seed 963's fault | The bug is fixed. `Machine.diskSound` was narrowed for a late founder, and is [as it first was](bugs/store-restarted-rebuild-counts-as-log.md#a-founder-that-came-late) again. |
| `StockTest`: buyers of reserved units waited 1 s in all | The old form takes 1,768 ms. It summed one wait at each of two ledgers, and a buyer must now [outwait a reservation of 500 ms](bugs/shop-slow-wait-times-out-the-crowd.md), so both cannot hold. `thoseWhoMeetOneLedgerWaitUnderASecondInAll` has the old limit for one ledger. |
| `BlockedDiskTest` sent its flood 64 at a time | It floods at once again, but with elections held off: 8 runs of 8 pass on busy cores. With elections, as it first was, 12 of 12 fail. That is [an expected failure](bugs/store-flood-costs-an-election.md). |
| `AbortedDrillTest` accepts a broken promise when descriptors are short | It now [demands the bound](steady-checks.md). **Open:** it accepts either result for `recovery`. Earlier, `amplification` was at most 1.07 in six such drills, but eleven more on busy cores reached 1.171, and 1.217 in one of the two that the generator's lag voided. `recovery` is [an open bug](bugs/load-few-descriptors-keep-goodput-down.md) with a script. The drill runs for 32 s, not 19, which was too short for a verdict on it in one run of three. The first form required a void run, which the generator no longer has. |
| Raft's judge forgets some votes | Kept. Without that, 2 of 2,000 seeds with two lost disks (126 and 1956) fail with "two votes in one term". With it all pass, so no term has two leaders and no write is lost. The old rule was wrong there: the voter and its candidate have both lost the vote, and the candidate can no longer count it. With one lost disk nothing is forgotten. |
| `RotationTest`'s woken spare | Restored: a request with the retired key is begun while the spare is still frozen, and must not get 200. No answer passes too. Passed 3 runs of 3. It was not tried against a planted bug. |
| `FetchTest`'s second read | Kept. Put back in `ModelTest`, where those reads are now, it passed 20 seeds on quiet cores and failed 3 of 36 on busy ones. Each time the state's files had changed between the two reads, and nothing promises that a new table is cached. `onceFetchedARequestNeedsNoFile` has the strict form where nothing is being written. |
| The floor under a script's 100% | Restored in `drill_kit.py`. **Not run to its end:** one search of the three had not finished after 230 s on three cores. The drill's own 100% [has no floor](a-measure-that-repeats.md#100). |
| Five tests accept no definite answer for a top-up whose shopper's group is down | They follow the changed promise: a 201 can be spent at once. |
| The examples' check passed on nothing | Fixed. |
| That check prints a worst second of over 1.2, and passes | Kept. The gRPC chain had 1.22 in one second of 200 calls, and 1.191 over the 1,000 calls to which [the promise](../docs/promises.md) widens a second. |
| Two expected failures of `LightTrafficTest` would pass on nothing | They are ordinary tests now, and count what was served. |
| Expired waiters on healthy paths; one good second; `recovery_999_s` without reads | [Fixed](bugs/checker-excuses-too-much.md), each with a planted error. |
| Known issues and expected failures could differ | `harness/finds/run-all` matches scripts and tagged Java tests with them, one to one. |
| Most scripts of open bugs may give either result | **Open** for those that `open.txt` marks `sometimes` or `alone`. |

## Five scripts that were ported just before bc56b39e

Commits 592499c8, 4cdac405 and 58941ee4 changed them. A model that had written none of that judged each from those commits. Each script that it changed then held in one run, on four busy cores. None was tried against its old bug, whose code is gone.

| Script | Verdict |
|---|---|
| `seats-two-replaces-end-a-shard` | **It was looser.** It no longer noticed if the second `replace` went through, started one of the two replicas that the refusal asks for, and waited 60 s. The first form cannot come back: `replace` now refuses at once, and leaves the replicas down. It now needs that refusal, gives `up` 20 s, and then wants all keys within 3 s again. |
| `seats-stopped-move-empties-shard` | **It was looser.** A command that the script had killed after 40 s passed for a refusal. The refusal itself cannot come back, since an edit is now the control group's to carry out, and its members are on the old hosts. That is also why `up` did not return in time: it waits 180 s for them, saying so, and then exits 1. The script now needs every `up` to fail by itself, no process on a new host meanwhile, and every `up` to succeed once the edit is taken back. |
| `seats-killed-command-orphans-node` | **It was looser.** It had dropped `apply`, whose nodes the agent now launches. It now also kills the agent and `apply` as the agent launches one, eight times, and repeats the command. |
| `seats-commands-killed-at-each-step` | **It was looser.** The added `apply` is right, since `replace --host` [leaves the dead host in the topology](../docs/disasters.md#a-shard-waits-for-a-replica). But it came before `down` and `up`, and would have mended what the kills had left. Now the cluster must first restart and answer every paid key without it. Only `replace-host`, the case that this touches, was run. |
| `shape-K36-growth-out-of-memory` | The script is as strict as it was: only a line that it waits for changed, and it still asks for 3.6 million keys and 40 MiB. The product now gives a store 96 MiB at least. So the run with 1.5 million keys had a sixth of the keys for each MiB, and shows nothing. **Open:** it has not been run at 3.6 million, nor at the 8.6 million (`--keys`) that would match the first pressure. `WriteBufferTest` holds the cause. |

## Tests that changed in 0.5.1

A second reader, who wrote none of these changes, read each change to a test, simulation or scenario since bc56b39e. Those not listed follow a renamed method or a new format, or only add cases.

| Change | Verdict |
|---|---|
| `flash-crowd` left the hot merchant out of its limit on the others' checkouts | **Eased, and restored.** Both limits now stand. |
| The move simulation ran only in the newest format | **Narrowed, and restored.** Its six seeds run in formats 4, 5 and 6, and pass. |
| `ProtocolTest` and `OverHttp2Test` took the end of a caller's input for its cancellation | **Eased, and restored.** |
| `DipTest`'s surges are dated, and `RollTest` is deleted | **Weaker, because the product is.** They went with [the roll call](dated-requests.md#what-was-deleted). Dated surges meet the same limits at the same depths and seed. An undated one over HTTP/2 is no longer served at once after a dip, which is a known issue. |
| The drills' devices [choose gateways with the client's code](devices-choose-gateways.md) | As strict. No limit changed, and every attempt is counted as it leaves, as before. Dials are not counted, and were not made before. All devices that dial at once share one PING, so only `own_connection` shows what handshakes cost. |
| Those devices date their calls | They follow the client. Undated callers are left to the foreign populations and to `SimulatedDrill`, whose old cases are still undated. |
| A generator that is 5 s behind ends its load | As strict. Such a run was already void from 1 s. |
| `aDeviceThatHasLeftAFrozenGatewayBeginsNoCallThere` freezes whichever gateway is asked first | As strict, with the same times. A device that keeps to one gateway might otherwise never meet the frozen one. |
| The Raft simulation no longer has to find the planted bug "never asks again" | As strict: `LostFloorTest` must find it. The simulation itself now takes more disks. |
| `LateFounderTest`, `DoorTest` and `BrowserResendTest` had expected failures | Stricter: they now require the cure. |
| `MarkTest`, `OldCommandsTest` and `ArchivedTailTest` had expected failures | They assert what they did. Nothing was cured: the cases are now called limits. |
| Four `seats-` scripts were rewritten | Stricter: each checks what it did, and more. They were read, and not run. |
| An expected failure of `HealthyDaysTest` has another seed | Stricter: the first seed is cured, and must now pass. |
| Seven scripts of fixed bugs are deleted | Each has a Java test. That of a restore before `accept-loss` checks only the choice of the cut, so the script was run once more on real nodes. It held with either group behind. |

## Tests that changed after 0.5.1

This is a model-run second reading of each change to an existing test or script since 309f02a3. The model wrote none of them, and judged from the diffs. Those not listed follow a renamed method, or only add cases.

| Change | Verdict |
|---|---|
| `BalancerRulesTest`'s frozen gateway was an expected failure | Stricter: it requires the cure, and a request that reached that gateway would hang for an hour. But its check that no round follows the longest deadline was **dropped, and is restored** as a test of its own, with the old times. |
| `HealthyDaysTest`'s polls were an expected failure | Stricter: that seed and two others must lose nothing. |
| A planted bug of `RecoverySimulationTest` is reworded | As strict. It switches off the same rule, and leaves the new one beside it on. |
| `RolledBackShardTest` counts its keys, and no longer makes them from the balance | As strict: each is still new. That read is now refused, which the test also requires. |
| `BlockedDiskTest` slows a batch of searches | As strict: still 200 µs for each command, with the same flood and the same blocked fetches. |
| `RepairTest`, the audit and the scripts give `stop` its `--force` | As strict: that is what `stop` did before. `OnCallTest` has the refusal. |
| The script `ops-no-backup-in-another-archive` is deleted | Its bug is fixed, and `BackupBesideALossTest` makes both restores on real nodes. It reads back the price and not the key, and waits for a cut in place of 15 s. |
| The recorded incidents, new since then, first wanted the scaling signal within 20% of the load, and [failed](alerts.md#wrong-guesses) | **Eased, and restored in part.** Moving by under 10% would pass any wrong constant. It must again stay above 80% of the load, and be within 20% once the faults are over. During them it is 37% too high, and the manual says that it can be. |
| The drills' devices keep a standby connection | They follow the client. No limit changed. So drills with three or more gateways no longer show callers that have no standby, and nor does `load-silent-gateway-holds-devices`. |

## Tests that changed in 0.5.2

This is a model-run second reading of the changes since b8cabaf6, by a model that wrote none of them. It judged from the diffs, and ran only the tests that it changed. Those not listed follow a renamed method or a new format, or only add cases.

| Change | Verdict |
|---|---|
| `AmplificationTest`'s seed 11 was an expected failure, and then had to finish only 88% | **Too loose for a cure.** It must now meet the goal of 90%, and does. Seed 1 remains a known issue. |
| `StockTest`'s expected failure has 400 resenders, not 100 | The bug is the same, and was not fixed: with other timing it takes more of them. The case of 100 was **dropped, and is back** as a test that must pass. |
| `FeedSimulationTest` accepts a needless 400 if the merchant of the cursor's latest event has moved | The contract allows it, since that cursor has seen log entries that are lost. But the excuse held for the rest of a run. It now **ends once the reader has reached the end** after a loss. Seed 7 [found a bug](feed.md#lost-history). With its fix the excuse was **widened**, by the same reader, to a slot that is no longer on its track's group. |
| That simulation ends each millisecond before it copies a shard | **It hid a bug,** which the manual called a limit. It is now an expected failure. |
| `DismissalTest` matches answers by id | As strict. Each request still needs its own status, and HTTP/2 promises no order. |
| The tiers' `Shard` ticks when its state asks | As a real leader does. It still ticks each second. |
| `ModelAgreementTest` keeps the model in the converted groups' format | As strict: the same comparisons. Other tests hold the model to the newest format. |
| The drills' devices on shared sockets hear the fleet's verdict | They follow the client, at a gateway's pace, and no limit changed. But a few sockets stand for all their standbys, so these drills show nothing of what standbys cost. |
| The topology `connected` has 270 gateways, not 180 | No test's limit. Each device now has two connections. It no longer claims that two thirds of the gateways can hold them all. |
| `CheckoutCostTest` allows 2,700 bytes to search, not 2,400 | Stricter in sum: applying has 2,200, not 3,400, since reading a checkout has moved to the leader. |
| `DistantRestoreTest` and `ShippingTest` follow a restore in two steps | As strict. The first has no sealed history to fetch, and the second makes both steps. |
| `ShopLimitsTest` waits for a cut's checkpoints (74259c41) | Stricter. The entry is still applied before the wait, and a checkpoint that fails now fails the test. |
| `SpareSegmentTest` accepts old records after the last frame | Only with frames of version 2. The old case stays, and a torn frame over old records is new. |
| The checker counts three calls to the store for a funding, and allows `offer_expired` from 0.5 s before its time | Both concern only new requests. |
| The mock card processor of `marketplace` no longer answered all at once, after 1.90x at the store, and the rates were cut | **Eased, and [restored in 0.6.0](#tests-that-changed-in-060).** In `CardOrdersTest`, 300 fundings at once make exactly 900 live calls. The checker dated all three calls at their request. |
| 72 scripts of fixed bugs are deleted | As [the rule](../harness/finds/README.md) allows: each named a test in CI. Nobody ran those tests against the old bugs again, and real nginx and HAProxy are now used less. |
| Feed readers who catch up raise the checkouts' p99 from 30 ms to 80 | A limit, with no test. They shared full cores with the nodes, no checkout was lost, and an operator can be given a limit. The cause was not traced. |

## The feed's judge in 0.6.0

The first judge allowed a 400 only to a reader who had lost an event. [No cursor that fits a URL can meet that](../docs/feed.md#after-a-loss), so `FeedJudge` replaces the widened one.

| | Before | Now |
|---|---|---|
| Who may get a needless 400 | Any reader, until its next end after a loss | Only one who was given a page in the lost history |
| For a move | If its witness had ever moved, or a slot was off its track's group | If any slot has moved since it last reached the end before the loss. That is narrower in time, and wider in slots. |
| For a tie | Never, since the simulation made none across a loss | **New:** if it has had two merchants' events of its witness's millisecond |
| Repeats | Any, for good, after the first loss | Only for such a reader, until its next end |
| Skipped events | Checked at one page in eight | Also at each first end after a loss |

The workload is harder: copies within a millisecond, short losses, moves that are made again, and a giver that goes back alone. So seed 7 is another run, and no longer a test of its own.
The planted bug "a cursor is not checked" now drops the witness and its stamp. Dropping the last reading's stamp could also show as a skipped sale.

## Tests that changed in 0.6.0

This is a model-run second reading of the changes since f0f05ff1, by a model that wrote none of them. It judged from the diffs, and ran only `CheckoutCostTest`. Those not listed follow a renamed class, or only add cases.

| Change | Verdict |
|---|---|
| `ArchivedSlotsTest` counts calls atomically | As strict. Every call is still failed once. |
| `AbortedDrillTest` with few descriptors | Stricter: the bound must hold, which found a bug, and the exit code must match the findings. It now accepts one cause of a void run, which concerns only `recovery`. That could go either way before, and still can. |
| `FeedJudge`, above | The table is true. Stricter on skips, repeats and who may be refused. **Eased by the tie:** such a cursor has seen lost history, so the contract allows its 400, and the manual says so. |
| The checker moves the base of a burst of fundings along with its calls | **Eased, for a measure that was wrong.** The base is only moved, by a second at most, and one call more for each funding still fails. But the contract dates it at the request, and the rule was widened once after a failed run. [Four runs](offers.md#the-drill) have 1.52 to 2.54x by the old rule, and under 1.2x by the new. **So it was undone,** and is in [experiments](../experiments/funding-bursts). The drill keeps its hard workload, and fails. |
| The drill `marketplace` has its first workload again | Stricter: the processor answers all at once, with 2.5 times the rates and four groups. Its 1.207x was the product's fault, and is fixed. **Open:** no fresh run of the whole scenario has passed. |
| `ClientLibraryTest` and `OpenApiTest` read the feed again after 503 or 504 | As strict on the pages, and **eased on getting one.** A page that takes the ledger over a second is refused with no ticket, whatever its deadline. Only a busy machine has shown that. |
| `KeptOutTest` expects a wait without end | Stricter: every open hold is kept. `ArchivedHoldsTest` shows that they still expire. |
| `BlockedDiskTest` names the bound of a small heap; `OverdueTest` shares its helper | As strict, with the same numbers. |
| `CheckoutCostTest`, unchanged | Its limits hold something. Without the optimising compiler it counts 2,505 of 2,700 bytes to search, 1,910 of 2,200 to apply, 235 of 240 of commands, 77 of 92 of parcels and 255 of 305 on disk. With it, the first two are 2,068 and 1,732, so a growth of a quarter can pass. The slack is 2 to 20%, and not always the fifth that its comment gives. |

The script `load-K15-growth-wastes-work` once could not set its 400,000 prices in 120 s, on busy cores. Its 400 connections ignored nine refusals in ten, and 1,000 to 8,000 prices were set a second, on f0f05ff1 too.
It now uses 128 connections, which set 5,500 a second, and has 300 s for that. The prices, the growths and the verdict are as they were. That such a flood lowers its own goodput is not mended.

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
