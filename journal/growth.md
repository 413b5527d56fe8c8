# Moving slots between store groups

## The problem

The number of shards was fixed for good. The store had to grow by whole groups under load, from 2 to 5 and from 10 to 11, with every old answer unchanged. Since
[a payment is one record](payment-journal.md), a slot is no longer one range of keys: its records lie all over the journal.

## Options

| | 10 to 11: the fullest group | Copied for 10 to 11 | Lasting cost | |
|---|--:|--:|---|---|
| Split a group by cloning its files, and drop half on each side | 10%, as before | 10% of all, as files | The clone keeps the other half's journal | Even only at a doubling. Not built. |
| Found with many small groups, and only move seats | Even | Whole groups | Below | No help to a cluster that exists. |
| **Move slots through both groups' logs** | 9.1% | 9%, but every journal is read | The sources keep their copies | |

The first two columns are arithmetic. What many groups cost was measured with `capacity` on 8-core virtual machines: 2/4/3/6 carried 58,112 checkouts a second at 72 CPU-µs each, and 2/2/2/30
carried 44,705 at 118. At 18,000 a second the ten groups took 321 to 345 µs, so they fill such a machine at any load.

## Decisions

- **Slots move only upwards.** Old groups only give and new ones only take, so a slot's shard is its own version, and two tables merge by taking the higher entry. No table needs
  a number or an owner, and any node may learn from any other. The price is that a store cannot shrink.
- **The source's log holds the move, and ledgers carry it.** Carried by the command, a move would leave frozen slots behind whenever that was killed.
- **One copy, and many small handovers.** A move for each slice would read the journal 77 times on the way from 2 to 5. One handover for each move would freeze a fifth of all callers.
- **A broken copy is discarded, not resumed.** Replicas lay the same data out differently: they hash differently, a collision sends a payment the general way, and each left format 1 at its own
  entry. Merging two replicas' copies idempotently would have lost a key in one of those cases, and events in another. So a copy belongs to one leader, and the target voids the last one's records by their position.
- **Frozen slots can open again.** Otherwise they would wait for a whole new copy after an election. The target numbers the attempts, so one receipt both fences the old grant and says whether it was taken.
- **Credits are passed on,** in the step that takes them. Nothing is drained, and no stream is renumbered.
- **The shelf of prices belongs to no slot,** and its rows move with their merchants. Leaving prices where they were would have put an outbox between a price and its use. Every answer about prices
  says which slots it speaks for, since an old shard's feed would otherwise confirm a moved merchant's old price for ever.

## What the tests found

The simulation passed 150 seeds as first written, which said more about the simulation: with the discarding of a broken copy taken out, it still passed. Failures at random times seldom met a copy with
records in it. They are now aimed at the shipments around a handover. Then, with six seeds:

| Taken out of the product | Seeds that fail |
|---|--:|
| Checking a transfer's slot again after the prefetch, since a freeze may be in the same entry | 1 |
| Voiding the old copy's records; clearing the cache of accounts then | 5; 5 |
| Passing credits on | 6 |
| Saving changed heads before a shipment | 6 |
| Following prices | 4 |
| Deleting the old copy's rows; the attempt on a shipment; the attempt in a cut | 0; 0; 0 |

The last three need a rare order of events, and `BrokenCopyTest` has one test for each. With the failures aimed, 150 more seeds pass.

## Under load

On one 8-core virtual machine, of which the nodes had six, with other tenants: the same growth took 42 s in one run and over 135 s in another. The new groups ran on the same cores. The load was 70% of
the capacity above, 40,500 checkouts a second. In every run nothing was lost, doubled or answered wrongly, and the first four promises held. Recovery broke wherever the refusals' p99 is over 100 ms.

| 2 to 5 groups | Worst second | Refusal p99, ms | Ended after |
|---|--:|--:|--:|
| Nine nodes started at once | 53% | 125 | 66 s |
| Started one at a time | 81% | 77 | 75 s |
| The same, with the source's and then a target's leader killed in a move | 77% | 86 | Over 90 s |
| With one subset | 78% | 152 | 99 s |
| The same, with two kills around the first move, on a machine that lost CPU time to its host | 44% | 315 | Over 125 s |
| The same, with two leaders killed whose moves had ended | 90.3% | 41 | 42 s |
| The same, with the retail mix at 30,000 a second and a million products | 75% | 205 | 88 s |
| With every post staffed, twice | 75%, 66% | 153, 325 | Over 85 s |
| The same, with both leaders killed in a move | 66% | 246 | Over 135 s |
| The same at 50%, with the source's killed just before it | 53% | 103 | Over 100 s |
| No growth, and one of two leaders killed | 77% | 41 | |

So the aim of 90% in every second was missed there. The last row shows that with two groups an election alone misses it. From 10 to 11, the machine was overloaded before the growth began: at 70% the worst
seconds were 59%, 56% and 23%, and at 18,000 a second 50%, or 73% with both kills.

On a quiet 32-core machine, 6/3/3/30 held 298,490 checkouts a second, in a search that was cut short after 190 s. At 70% of that, one run each of f168d96d:

| 10 to 11 groups | Worst second | Refusal p99, ms | p99, ms | Ended after | |
|---|--:|--:|--:|--:|---|
| No kill | 88.6% | 143 | 105 | 49 s | Fails. Its CPUs waited 50 s in all for the host's, and p99 was 88 ms before the growth. |
| The target's leader killed in a move, and a source's just after its move | 92.6% | 20 | 47 | 34 s | Passes. Its CPUs waited 3 s. |

Both had 17 million acknowledged writes, and none wrong.

- Nine JVMs that start at once take the cores that the cluster needs, so `apply` starts one for each eight cores.
- One dip comes in nearly every run when the new groups are listed, before any slot moves. Reading the code found two causes: five subsets put two shards' load on two fifths of the pricing nodes, and a route that
  changed to shifts began with one post. Both are mended, and **the dip stayed.** Taking up the map costs a loop at most 20 ms of CPU, so that is not it. The first calls to nine cold JVMs are the next suspect.
- A step of 256 KiB of journal made a move of 37 slots take 7 s or more. Sized by what it ships, it took 4 to 5 s.

## What is left

- The sources free no disk, and each move reads a whole journal. Rewriting the journal in the background would mend both.
- A copy does not give way when the machine is short of CPU. It only slows with the round trips.
- A grown cluster's gateways keep to one subset, and so do without [lanes](lanes-and-turns.md). Lanes that follow each shard's share of the slots were not built.
