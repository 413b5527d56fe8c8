# Records in the log

## The problem

Over three replicas of three groups, the store took 30 CPU-µs of a checkout: applying 9.8, the loops 6.7, seals 5.4, flushes and their merges 2.1, the log and its zeros 1.7, and the rest mostly compiling. No method had over 4%.
Each replica parsed, checked and hashed every checkout and every credit again, and put each credit through the format's gate as well. Format 7 was the last chance to change that.

## What was built

| From format 7 | |
|---|---|
| A checkout's record | The leader checks the request once, and logs a `FlatCheckout`: fields at fixed places, three hashes, and the bytes that both entries share. Before format 7 each replica makes that record for itself, so there is one way to pay. One that is not simply paid becomes a message again. |
| One preamble for an entry | The opening credit, the epoch and how far the leader searched are logged only where they change. |
| Packed credits | The *destination's* leader checks a parcel once, and packs its plain sales (`Sends`). Others, an offer's included, stay as they came. |
| One checksum for a segment | `history_sum` takes it at the seal, in place of one for each entry. A scan reads the open segment anyway. |
| One item fewer | An owner's item in the index of pages has 31 bits of its last entry's digest, which was an item of its own. |
| No zeros | A frame's header has a sum of its records' checksums. So old records cannot pass for the rest of a torn frame, and a retired file is written over as it is. |

`RecordsTest` runs each group twice, with records and with the callers' own requests, while two groups enter the format one after the other and parcels come late and again. Answers, parcels and digests must be equal.

## What each gained

`bench/state groups` settles three groups with each other in one process: 2 million shoppers, 50,000 merchants with skewed sales, and the nodes' JVM flags. The machine was a Xeon whose other 27 cores were busy, so only builds that ran side by side compare. Steal was not recorded.
Figures are CPU-ns for a checkout and its credit, on one replica.

| Three stretches of one run | 07a8312c | Now, in format 6 | Now, in format 7 |
|---|--:|--:|--:|
| Applying checkouts | 2,402; 2,426; 2,270 | 2,171; 2,176; 2,022 | 1,571; 1,574; 1,462 |
| Applying credits and receipts | 962; 948; 880 | 921; 923; 856 | 538; 529; 492 |
| Sealing | 2,037; 2,107; 2,044 | 2,014; 2,034; 1,941 | 1,971; 1,993; 1,928 |
| The one merge of indexes | 948 | 971 | 695 |
| The search, on a leader only | 1,638; 1,544; 1,508 | 1,926; 1,856; 1,779 | 1,907; 1,849; 1,795 |
| Bytes in the log | 221 | 221 | 221 |

The search now also opens credits. The leader's gate, which took about 170 for them and now takes next to none, is not in that row.

Single changes are read from one profile before and one after. The leader's parser, which did not change, took 418 and 394 in them.

| Change | Needs the format | Before | After |
|---|---|--:|--:|
| The record: reading it, its key's row, and the shared fields | Yes | 564 | 90 |
| Packed credits: parsing and the gate | Yes | 469 | About 95 |
| One item fewer: sorting and writing a run | Yes | 359 | 262 |
| One checksum for a segment | Yes | About 90 | Not profiled |
| Changed cells join their lists in batches, and their sets are prefetched | No | 229 | 96 |
| Entries and notices are written with the place in a register (`Puts`) | No | 339 | 232 |
| Items are staged on the heap, and copied out 8 KiB at a time | No | 217 | 123 |
| A SHA-256 that is replaced now and then, and so has no work array to wipe: cursors' digests | No | 294 | 207 |
| No look at a slot's arrival, unless any came lately | No | 56 | Under 14 |

A restart applies 192 MiB of commands again in 3.4 s, as it did 128 MiB (`bench/state replay`, side by side, once). That is 857,000 checkouts for 706,000, so the limit of a flush was raised.

**The gain in a whole cluster was not measured side by side.** Three alternating pairs on 32 cores, 09d40aab against 41e0a65c, were void: five runs passed their limit of 100 s, and in the sixth the host stole 9 cores.
One separate run at 380,000 a second gave the store 26 CPU-µs: applying 8.0, the loops 6.4, seals 6.0 and flushes 2.2. [Before](where-the-time-goes.md), it took 33 at 330,000. The goal of 14 is missed.
Nine stores on five cores spent 0.14 µs on the log's spare files, and 0.39 before (one run each).

Two drills cut the power of all six stores at 6,000 requests a second, the second after both groups had begun to retire their logs' files. Neither lost or doubled a write. The first failed on three replayed refunds whose answers differed. After 18b05003, which finds a refund's credit behind a later refund, the second passed.

## What lost, or was left

| Guess | Trial | Result |
|---|---|---|
| The JVM's default inlining, loops and traps | Nine stores on five cores, 30 to 70 s after their start | Compiling took 18 to 22 µs a checkout, and applying was no faster. With only the inlining, 6 to 8. |
| Gathering for a seal waits for the table of pages | [A range of slots at a time](../experiments/seal-by-ranges), in the order of addresses, with 64, 256 and 4,096 ranges | Seals took 2,290, 2,180 and 2,230 ns |
| The same | The segment in huge pages; or one line of every item first | 2,010 and 2,150, against 2,040 |
| Allocating costs nothing | 1,150 more bytes a checkout | 170 to 210 ns more. Applying still allocates about 1,700. |
| A record is shorter than its request | The first version logged 241 bytes for 221 | The preamble brought it back to 221. `CheckoutCostTest` noticed. |

**One notice for an entry's credits was not built.** Groups enter a format one by one, and a group with a silent member never does. A source in format 7 would then send what its destination must refuse, and neither could ask the other first without a field that format 6 refuses.
Packing at the destination needs no such agreement, and leaves sequences, receipts, backlogs and `books` as they are. It keeps the checksum of each notice as its source wrote it, or one that came again after the rise would look like a fork.
What notices of many could still save is the source's writing, its pull and one parse: an estimated 0.6 µs, and 0.3 in the ledger.

**Blocks that copy the open segment's bytes** would save under 0.2 µs a replica, and add 18 bytes to a shopper's entry that must be hashed, written and kept for good.

**A cheaper digest for cursors** would save 0.2 µs a replica. But users store cursors, and nothing in an entry says which format posted it.
