# Layers of packages, and one table of operations

Two things made the code hard to change. Most packages of `cluster` and `store` imported each other, so there was no order to read them in. And the facts of an operation were restated in parallel switches. No behaviour was meant to change.

## Cycles

The graph came from the imports and names in the main sources, since `jdeps` misses inlined constants. For each strongly connected set, a search for the order with the fewest upward edges showed which classes were misplaced. `ArchitectureTest` confirms the result on the bytecode.

| Module | Packages in a cycle, before | After | Classes moved |
|---|--:|--:|--:|
| `cluster` | 13 of 15 | 0 of 20 | 33 |
| `store` | 17 of 25, in two sets | 0 | 6 |
| `node` | all 7 | 0 of 8 | 11 |
| `harness/drills` | 4 | 4 | 0 |

**The store** looked as tangled as the cluster, but only 15 references between classes led upward. Besides the moves, the tests for damage left `StateFiles` for `table`, the tick's request left `replica`, and `Unloading` takes an interface in place of `RecentHistory`.

**The cluster** had one cause: `Cluster` held the facts that every package needs, and also made and started clusters, which needs every package. The options:

| Option | For | Against |
|---|---|---|
| Keep `Cluster` as a facade on top, over a new type for the facts | No test changes | Two types for one thing, and 53 files of the module take the new one |
| **`Setup.init` and `Startup` make and start; `Cluster` keeps the facts** | One type, and both classes existed | About 190 calls change, nearly all in tests |

Stopping stayed in `Cluster`, since it needs only the processes. The agent and the rehearsal are launched by code that they are built on. That cycle is real, but crosses a process, so `MainClasses` names them in strings, which a test holds against the classes.

**What failed.** Moving the drills' results page out of `report` would have made four of its helper classes public, so it was undone, and the rule leaves the drills out. The search of sources also missed a cycle in generated code: format 4's messages embed earlier ones, whose package has the helpers that use format 4. The rule ignores that one edge.

## Operations

`OperationTable` has a row for each operation: whether it writes, its flow, callers, checks, merchant, weight and first format. It replaces four switches of `Requests`, two of the gateway, and lists in `Exchange`, `AttemptReader` and `Route`. Pricing no longer lists the ledger's 17 operations, and passes on what it does not serve. The table is one switch without a default, so a missing row does not compile; four of the six old switches had a default that hid one.

Java files, and lines, that name an operation's constant or accessor in the domain, the gateway, pricing and the ledger:

| Operation | Before | After |
|---|---|---|
| `fund` | 8 files, 13 lines | 6, 8 |
| `void_hold` | 7, 12 | 5, 8 |
| `payout` | 8, 13 | 7, 9 |
| `show_product` | 7, 10 | 5, 8 |

**A wrong guess** was that a table would take away most of the 21 files that mention payouts. It takes away one. The others do something with a payout: they parse it, send it from the client, log it, fetch its rows, apply it, index it or report it as abandoned. The store's switches were left for that reason, and because its own checks must not depend on a caller's table. What the table removes is the places where a fact could be forgotten silently.

The old and new code gave the same flow, key and permissions for all 32 cases, and the same fault for 31,000 random requests, 16,754 of them valid. `GatewayBytesTest` and `CheckoutCostTest` pass with their limits unchanged. Capacity was not measured.

## Names

| Was | Is | The name's other meaning |
|---|---|---|
| `admission.Slots` | `BookingTimes` | Hash ranges |
| `admission.SpareAccount` | `RetryBudgetAccount` | A spare node |
| `settlement.Lineage` | `StreamEpochs` | Which history a log holds |
| `rpc.Probation` | `OutlierEjection` | A leader in doubt |
| `process.Holds` | `StopMarks` | Held payments |
| `api.Courier` | `Mailbox` | The ledger's carrier of credits |
| `api.Operation` | `Payload` | A row of the table |
| `secrets.Rehearsal` | `CertificateTrial` | Warming up a process |

The cluster's `Slot`, and seat, charter, parcel and watermark, remain. Most are also in messages, file names or the command's output.
