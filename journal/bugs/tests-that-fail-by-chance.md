# A search for tests that fail by chance

**Found by** CI, which passed twice and then failed in `FetchTest` on another machine.

**Method.** One JVM for each class, so always cold, on six overloaded cores.

| Tests | How | Runs | Failed |
|---|---|--:|--:|
| 91 classes with threads or sockets | Random sleeps of up to 50 ms at wake-ups and syncs; later at polls too | 273 | 1 |
| 178 classes, mostly simulations | Most on a JDK that logs unseeded randomness and the iteration of `Set.of` | 208 | 1 |
| 13 classes of system tests | Once each; a run of `RepairTest` was ended early | 13 | 0 |
| 5 classes of drills | Some beside other clusters | 11 | 2 |

| Cause | Now |
|---|---|
| `ArrivalTest` needed 1,000 requests to be read in the second that HTTP/1.1 gives a backlog. Both failures of the first two rows. | The test sets that limit. A backlog of one window tests the usual one. |
| `TallowpayClientTest` had a bound of 690 ms in wall time. | The same bound is a timer on the client's loop. |
| Classes ran in the file system's order, which differs between machines. | Alphabetical. |
| The S3 server's ports were free until it listened. | They are reserved. |

**Tried and undone.** `ArrivalTest` first expected late requests to count from the gateway's waking. They count as new, so it failed again. It then left them out, which on a slow run judged only one request.

**Left.**

- `NodeFaultsTest` and `NetworkFaultsTest` each failed once, while a much larger cluster shared their cores. Goodput fell to zero, in the first for 50 s. Starvation is likely, and not proven. Their other six runs passed.
- In the passing drills of those two, amplification was 1.130 to 1.174, against the limit of 1.2.
- Read, and never seen to fail: `NodeLifeTest` judges single attempts; `ReplicaTest` assumes that no election comes unasked; the examples' check frees its services' ports before they listen.

## Two more, from a full run of cf902a4b

- `ApplyTest` stopped its cluster, and another test's new cluster took those ports. A test's cluster now claims the block below its own, and a search for ports keeps two blocks clear of any claim.
- In `ShrinkingTest`, a backup just after a growth gave up when a leader refused the tick of its fourth attempt. We suspect the handovers that spread leaders, but the nodes' logs were gone, and it was not reproduced.
  The command [now has one deadline](ops-backup-gives-up-on-refusing-leader.md).

## Store tests that assumed no election

Many tests call one leader directly. `TestShard.steadyLeader` now stops the clock that times elections, until the test allows them again. Their assertions are unchanged.

Pausing a whole JVM found nothing in 30 runs, since a replica does not count its own pauses as the others' silence. So each replica's loop was stalled for 700 ms about every 2 s. In 41 runs of 13 classes, `ComparisonTest` failed once: no scan was compared, and no leader lasted the 30 s after which it asks for one by itself. It now keeps its leader too.

`BlockedDiskTest` again queues its whole flood at once. It does not show whether a flood from real sockets can cost a leader its place.
