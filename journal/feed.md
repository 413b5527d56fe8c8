# The feed of all orders

## The problem

A marketplace heard of its orders by one long poll for each seller, and 5,000 such polls [held back a sale](feeds-beside-a-sale.md). It needs one stream, in which no order is ever missed.
But history is sorted by slot and owner, slots move between groups, and a cursor has to fit a URL.

## Options

| Option | Verdict |
|---|---|
| A list of all orders in each group | A write for every checkout, whether or not anybody reads. It lacks old history, and does not move with a slot. |
| A position in each slot | 4,096 numbers, about 12 KB. |
| One window of time for the whole part, as [first designed](flat-store.md) | Small, but every group must have passed the window's end. An idle group delays all others by its tick, and a dead one stops them. |
| **A time for each set of slots, kept by group** | Chosen. Nothing is stored, and no format changed. |

The chosen one rests on one fact: a slot's events before its group's time are a fixed set, in memory, in blocks or on another group. A cursor is a few **strands**, each some slots and the time until which they are read.
The oldest strand of a group catches up with the next and joins it, so a reader at the end has one for each group. Slots that have moved are just one more strand, at their new group.

A page can end inside a slot. Memory and blocks have different orders, and the open segment may be sealed between two pages. So a place has two parts, a block and a merchant's sequence, and an event is old if either covers it.

Blocks carry only the time at which their segment began, which is enough for a search from the end. The leader remembers how far each slot's blocks are old, so a reader who keeps up reads none.
The open segment gets an index by merchant only once somebody reads.

## Lost history

The design had timelines: a list of forks in each group's record. That needs hooks in every kind of restore, and misses a rollback that nobody has declared.
In their place a cursor has stamps: the checksums of log entries, which groups keep for good anyway.

A loss takes the end of a log. So any point that a group still has, after its last slot came, shows two things of a track's slots: their earlier events are all there, and they will get no more of those times, whatever the clocks say.

| The group's log | The track |
|---|---|
| Has the last reading | Goes on |
| Lacks the first reading after the last slot came | Gets 400 |
| Has that, or another stamp, whose time is past the latest event that was given out | Goes back to that time |
| Has that event itself, alone in its millisecond, and no slot has come since | Goes back to the event's time |
| Has none of these | Gets 400 |

A strand changes tracks only in a round in which the old group passes its track and the new one holds the slot. From then on the new group's stamp answers for it.

### The first rule, and its two bugs

At first a strand changed tracks as soon as its old group said so, and a track had one time to go back to: the latest of all that it had inherited.

- **Skipped sales.** If the loss had undone a move, the slot was on a group whose time could be earlier, and which posted behind the cursor.
  Two patches each cured a case: a 400 if the group lacked one of the slots, and taking a moved strand back to its latest event. A move that was made again got past both. The stamp of the arrival replaced them, the inherited time, and the track that was kept without slots.
- **An untold rollback.** Two log entries can share a millisecond, and blocks do not say which was later, so the latest event could survive while another was lost. The simulation ended each millisecond before it copied a shard, and so never saw it. A witness now says if it is tied.

By reading, `accept-loss` did not bring a group's time forward before it took slots back from a running group. It does now, as it did for copies from the archive.

| Option | Verdict |
|---|---|
| Each group's count of losses, and the cluster's identity | No such count is stored. It would also refuse cursors from before the loss, which are what a reader goes on from. |
| 400 whenever a stamp is lost | Sound, and the least code. But it refuses a reader who has only polled since the cut, and a removed group still needs the witness. |
| A sum of the latest millisecond's events | The check must read that millisecond of every slot, perhaps from the archive, and cannot follow a cursor that is split into parts. With a clock behind, new events join that millisecond, so it would not be exact either. |
| **A stamp of the arrival, and a mark for a tie** | Chosen. A track grows by up to 27 bytes, so a part may lie on 28 shards, not 35. |

The price is needless 400s near a move or a tie, which [no small cursor can avoid altogether](../docs/feed.md#after-a-loss). Some of them could be: a reader who begins in lost history is refused if its group has ever been given a slot, since nothing stored says when.

A witness is known by its digest, which has its time. If a clock is set back, and the same event is posted again in the very same millisecond with the same sequence, it passes for the lost one.

### What the simulation shows

It did not find the skipped sales at first, in 137 short seeds. It now often sells on a move's target just before the copy, makes the move, goes back, and makes it again.

| `FeedSimulation` | Seeds | Skipped sales | Untold losses | 400s | Of those, needless |
|---|--:|--:|--:|--:|--:|
| The first rule, 20 steps | 150 | 5 | 3 | | |
| The first rule, on 116 seeds that both passed | 116 | | | 37 | 20 |
| The present one, on the same | 116 | 0 | 0 | 74 | 55 |
| The present one, 20 steps | 1,280 | 0 | 0 | 947 | 615 |
| The present one, 1,500 steps | 76 | 0 | 0 | 1,174 | 583 |

So needless 400s have nearly tripled in runs that aim their losses at moves and ties. Fourteen of the short seeds made too few events for the last assertion, and their 400s are not counted. It removes no group and gives up no slot.

### Stored losses

[Format 8 stores losses](losses.md). That closed two bugs, a loss followed by the group's removal and a move followed by `--give-up`, and gave events ids that outlast a loss. A restore [is noted in the cluster's view](bugs/feed-cursor-misses-a-restore.md).

### Needless 400s

The stamp that answers for the events given out was that of the reading, which is later than they are and is lost more easily. It is now that of [the last entry that posted one](bugs/feed-refuses-a-surviving-tie.md).

**No cursor can be exact.** Give each of a group's 4,096 slots a number below 1,024. In round r the slots whose number is at least r sell once, and a reader has it all. Two such histories are the same up to some round, in which a slot sells in one of them, and never again in the other.
Cut both before that round, so that the same data survives. A cursor serves any part within its own, so ask for that one slot: one history's cursor must get 400, and the other's must not. So all these histories need different cursors. That takes 40,960 bits, and 6,000 characters hold 36,000.

That argument covers split cursors only. For a move, or a tie of a reader who is behind, an exact rule would need a stamp of each arrival and the order within a millisecond. [Both were weighed](losses.md#cursors), and neither is built. `FeedJudge` keeps its two excuses.

## What the tests found

- On real processes, a sale that was paid once came under two ids after a loss. A credit's digest has its time of posting, and a hold that is given back is a new entry. The id is also the merchant's cursor, which must tell histories apart, so it stayed, and the manual has the rule that works.
- `more` was false while another strand had events of the present millisecond: 4 seeds of 24. They came with the next poll.
- A reader who was far behind got 400 after a loss of newer entries. Its stamp had moved with every page, and now moves only with the witness.
- A long poll came back empty just before its event could be read.
- By reading: a page that waited for the archive looked like a slow disk, for which a leader hands over.

## Cost

`bench/feed`, with one node of each tier, one group, the load and the readers all on four cores of a busy host. Single runs; steal was 0.2 to 3.9%.

| Reading from the start | Events a second | CPU-µs an event: gateway, ledger and pricing, store |
|---|--:|---|
| 312,000 events, one reader, cold | 92,000 | 7.0, 1.5, 7.7 |
| The same again | 101,000 | 5.3, 1.3, 3.7 |
| 705,000, with a folder as the archive and no local copies kept | 89,000 | 4.6, 0.7, 5.0 |
| The same in 8 parts | 181,000 together | 4.4, 0.8, 3.8 |

The worst gap was at the end. Readers came back at once, for a few events each time. Now one who has had all waits 40 ms.

| Two readers at the end of 5,000 checkouts a second | Pages a second | Added CPU-µs a checkout: gateway, ledger | Lag p50, p99 |
|---|--:|---|---|
| At once | 342 | 41, 19 | 9, 29 ms |
| After 40 ms | 41 | 8, 2 | 34, 72 ms |

The store's share was lost in the noise of its batching.

Wording an event takes the gateway 3.4 µs, spread evenly over parsing, two SHA-256s and the JSON. A flat writer would repeat the rules of `Pages`, so pages were halved to 64 KiB instead, which cost no speed.

Eight readers who caught up at full speed beside 10,000 checkouts a second lost none of them, but raised their p99 from 29 and 30 ms to 74 and 82.
We blamed pages that bunch in one turn of the gateway's loop, and allowed only 2 calls when CPU is short. That gave 72 and 76 ms against 24 and 29, so it was taken out again. The readers shared the nodes' cores, and the cause was not found.

Not measured: the peak itself, a part on many groups, and an archive across a network.
