# The outside audit of 0.4.0

All runs in the first two tables are of bc4f4295, each alone on an 8-core virtual machine, with seed 1 and 1,200 requests a second unless it says otherwise.
**The audit does not pass.** No write was lost, doubled or falsely refused, but timing promises broke. [The audit's list](../harness/audit/promises.md) has the limits.

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| `durable_once` | Held | 3.4 million requests in 14 runs, through wrong disks, moves and growth; 4.7 million old keys |
| `refusal_final` | Held | The same runs. With mixed callers, the slowest close took 7.6 s. |
| `amplification` at the gateways | Held | 1.192 in the default run |
| `amplification` behind them | **Broken** | 2.06 and 1.80, when a gateway was stopped with requests waiting in it. Otherwise every window held. |
| `no_expired_work`, for writes | Held | 16,184 attempts in the default run. Work that leaves no trace is not tested. |
| `recovery`: 15 s | Held | 6.1 s at worst; 12.7 s in the void run of growth |
| `recovery`: refusal p99 | **Broken** | 147 ms in `mixed-disks`; with mixed callers, in 3 rounds of 17, up to 1,662 ms in `kill-all` |
| A ticket is good at any gateway; false ones gain nothing | Held | At least 96% let in; at most 9.3% of any kind of cheat |
| A caller who comes when told needs no ticket | **Broken** | 77.5% let in after `kill-all`; held in 11 other rounds |
| A long deadline outlasts a stall | **Broken** | When all callers wait, 84.3% were served in a 10 s stall that followed two others. Beside other callers, 100%. |
| Three times capacity | Held | Two runs. It broke on dc017b75, with 89% of good answers over 100 ms. |
| Checkouts are shed last | Held once, void once | 100%; 94.7% while the generator lagged |
| One party cannot crowd out the rest | **Broken** | Bystanders got 98.1% and 98.9% beside a shopper, and 91.8% and 99.4% beside a merchant. The limit is 99%. |
| `apply` and `replace` finish, and are safe to interrupt and repeat | Held | 21 kinds of round |
| Old keys, orders, cursors, carts and prices after a change; books; restores | Held | Also on data of 0.3.0. Two false alarms are explained below. |
| Goodput stays at 90% through a change | **Broken** | 87.5 to 89.6% for a second, in 8 changes of 25; 60.6% in the void run |
| Removing a stateless node loses no request | **Broken** | 10 of 43,063 attempts ended `unknown` |
| Survivors of a dead zone restart in 5 s | Held | 0.9 and 1.3 s |
| A cold start without one host | Held | The command that `status` printed brought service back. |
| Upgrades under load from 0.3.0 (format 1) and 621b60f9 (format 2) | Held | 73,421 to 80,000 writes replayed in each run |
| The API, protocols, limits, prices, settlement, chores | Held | Every row |
| The Java client itself; wrong clocks; changes at 70% of capacity; replicas moving between real machines | Not tested | |

## Every run

| Run | Result | Why |
|---|---|---|
| Default | Failed | Refusal p99 in one round of 16. The slowest was a 503 `order_not_settled`. |
| `--callers mixed` | Failed | Amplification, refusal p99, coming when told |
| `--callers mixed --rounds store-stall replaced-disks` | Failed | Amplification again |
| `--callers patient`, six rounds | Failed | Waiting. Two rounds were void, with refusals at 194 and 346 ms while the generator lagged. |
| `--rounds rolling-restart checkpoints` | Passed | |
| `--trials`; `--chores` | Both passed | |
| `--crowds`, twice | Both failed | Fairness |
| `--old-keys`; the same from 0.3.0, through a growth and a power loss | Both passed | |
| `--changes members`, varied callers | Failed | Goodput and ten unknown attempts, in `resized-tiers` |
| `--changes hosts`, varied callers | Failed | 88.9% as the missing host returned; two false alarms |
| `--changes growth`, varied callers | Void | A load process died, with 4,096 streams open on one connection. |
| Its eight rounds again, in three runs | All failed | One second each at 87.5, 88.0 and 89.3%. Every other row held. |
| From 0.3.0 | Failed | 88.1% in the growth that followed; tickets in the round that ran on the old build |
| From 621b60f9, after a crash; and on three hosts, with a move | Both failed | Only tickets, in the round that ran on the old build |
| Three machines with TLS, 600 requests a second | Failed, then passed with a corrected time | A stall; growth from 2 groups to 5 through kills, a power loss and a partition |
| `no-sync` (seeds 1 and 3), `no-key-check`, `trust-own-disk`, `grant-without-last-changes` | All failed, as they must | 4,345, 4,491, 765, 1,575 and 11,009 wrong writes or events |

## How to read the failures

**The stopping gateway.** About 3 s after SIGTERM, and just before the gateway exits, the inner tiers get some 1,500 extra calls at once. We take them to be its queue,
sent without pacing. It needs a backlog from an earlier fault, which is why `rolling-restart` passes.

**The dips in a change** have not been traced. Some come as new JVMs start on the eight cores that also carry the cluster and the load. In others, repeated reads
were being refused as `retry_budget` after an earlier round, which the manual's rule for polls allows.

**The void run** grew to 12 groups on eight cores, at a load average over 40. The records of its three other load processes are whole, and were judged by themselves.
All rows about money, keys, carts, feeds and prices held, over 257,933 writes and events. Refusal p99 broke in five rounds. Amplification behind the gateway cannot be judged from three quarters of the load.

**The two false alarms** are a defect of the audit. It read a key as `open`, closed it a moment later, and then expected the restored copy to say `open`. That is now corrected, and those rounds were not run again.

**On three machines** six writes seemed to have passed frozen ledgers. They were sent in the first 42 ms of the freeze as we had entered it, and those that we read were answered within 9 ms.
We had entered the planned time plus 100 ms, not a measured one. With 200 ms, every row held.

## Earlier runs

None lost or doubled a write, except on builds that were broken on purpose.

| Commit | Passed | Failed | What broke |
|---|--:|--:|---|
| 621b60f9 | 1 | 6 | Tickets after a gateway's fault; old keys starved; fairness; latency in overload; a close of 15.4 s; 1.24 at the gateways; refusal p99 |
| 8893a874, 18ce8521 | 0 | 3 | Tickets after a gateway's fault |
| 03718add | 1 | 3 | Old keys starved; 79% in a resize; 89.6% in a move |
| cfb068b5 to 79a66a16 | 6 | 0 | |
| 1c85f50e, 5d044956 | 2 | 3 | 1.27 at the gateways after their thaw; 86.5% in a move; one unknown attempt in a resize |
| dc017b75 | 2 | 2 | Latency in overload; 62% and a refusal p99 of 115 ms in a growth to 12 groups |
| 93e9dbe8, cdb36e4d | 3 | 0 | One more was void: the generator lagged. |

Six more were spoiled by mistakes in the audit's own new code. The results of two were not read.

## Tests that changed since 621b60f9

No threshold of an existing scenario changed, and no test was disabled. These check less than they did:

| Where | Change |
|---|---|
| The checker's `Delays` | A late start is now allowed the longest time that its attempt can have been on the link, and no longer the shortest. So some of the gain in `no_expired_work` may be the checker's. Refusals are judged as before. Since taken back. |
| `SubsetTest` | With 5 to 12 pricing nodes on a machine, even load is now required only at full load. |
| `EarlyRefusalTest` | 1,000 of a late backlog must be booked, where it was 2,000. |
| `CatchUpTest`, `SpreadingTest` | `LatenessTest` takes over the cases of late requests, except the time that a slow gateway kept for payments. The case of a CPU quota is gone. |
| `growth`, a new scenario | Its time for the move was raised from 90 to 150 s, for slow machines. Since taken back. |

`RationedTest`, `SetupTest` and `BadRequestTest` expect new behaviour as exactly as they did the old. `AmplificationTest`, `CoordinatedEdgeTest` and `ConservationTest` gained cases.
The Raft simulation loses no disk during a `replace`, which is a limit that the manual states. The topology `thousand` has other JVM flags, so its figures do not compare with earlier ones.

## Limits in the manual that are defects

- Some are listed as limits, but break a promise of the five: a slow 504 for a waiter whom a fault outlasts, and the bound under three faults within 25 s.
- A rolled-back group answers from its old data until a witness is heard. That takes two old disks, which is beyond the one that is promised.
- A replay of a checkout is refused while its merchant's shard is down. That is safe, but a replay is meant to return the first answer.
- The API page says that a deadline over 11 s waits out a stall. It does so only if it also covers the queue.
