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
In their place a cursor has the checksum of the last log entry that it saw, which groups keep for good anyway.

| The group | The cursor |
|---|---|
| Has that entry | Goes on |
| Lacks it, and has the latest event that was given out | Goes back to that event's time. A clock that was set back could otherwise post new events behind it. |
| Lacks both | Gets 400 |

A witness whose slot has moved says nothing about the rest of its group, so that case gets 400 too. Of 258 refusals in 24 seeds, 3 were such false ones, while 214 times a reader had lost nothing.
Two log entries can share a millisecond, and blocks do not say which was later. A rollback between them can go untold. Restores cut between milliseconds.

Two bugs are **open**, and `FeedTest` shows each beside a control:

- **That untold rollback.** It is no limit: a cursor could carry a sum of all the events of its latest millisecond. A clock that is behind makes that millisecond last longer.
- **Skipped sales.** After a loss, a strand goes back to the latest event of the group on which it was read. If the loss has undone a move, the slot is on another group again, whose time may be earlier.
  That group posts behind the cursor until its clock, or a ledger's command, brings its time forward. So it takes a clock that is behind by more than the outage lasted. Two changes have narrowed it:
  1. A group that lacks the cursor's entry, and one of its slots, answers 400. That cured the first test, but not seed 7 of `FeedSimulationTest`, which had found the bug.
  2. There the strand had just been dealt to a track with no stamp, so nobody took it back. A strand that changes tracks now goes back to just after the latest event. Seed 7 passes, and CI runs it.

  Left are a move that is made again before the cursor returns, which has the test, and, by reading, a track that has inherited the latest time of several groups.
  Sending such strands back to time 0 would give a reader orders from before its `since`. Raising every group's time to the cut would mend restores, but not lost history.

## What the tests found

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
