# The flat store: a design for format 7

**Format 7 is not built.** What needed no format is: [cells](account-cells.md), [one record for money](flat-posting.md) with today's bytes, and searches and seals in batches. The record in the log, notices of many, the new blocks and runs, and the marketplace's fields are still only this design.

Figures marked *prototype* come from an experiment inside the real store that served only plain checkouts and credits, on six busy cores. The others are arithmetic.

## The problem

The store takes 53 CPU-µs of a checkout on one shard, over three replicas, and its floor is about 6.4. The whole budget for 600,000 checkouts a second is 30.

| Stage | bc56b39e | Prototype | Budget here |
|---|--:|--:|--:|
| Apply | 13.1 | 1.5 | 2.5 |
| Loop and log | 9.3 | 5.1 | 5 |
| Seal | 12.3 | 2.5 | 3 |
| Index merges | 3.9 | 0.7 | 1 |
| Table | 8.0 | 0.2 | 1.5 |
| Collector, compiler, other | 6.6 | 1.4 | 1.5 |
| **All** | **53** | **12** | **14.5** |

A checkout is parsed or rewritten five times: by the gate, the search, the apply thread, the notice and the seal. Each posting writes a row. Every step handles one request at a time, so cache misses never overlap.

## One engine, and a codec for each format

A rolling upgrade must serve throughout. Until the format rises, the new build must therefore apply old entries, seal the same bytes as an old replica, and give it snapshots that it can open.

| Option | Verdict |
|---|---|
| Move today's engine to `convert`, and switch at the rise | Every rule of money stands twice, for good. And a converter does not serve. |
| Convert all history at the rise | The archive is written once, and holds terabytes. |
| **One flat engine, with formats only at its edges** | Chosen. Most of the gain needs no new format, so it can land in steps that are each in force. |

The edges are four: the log's commands, notices, the open segment's saved parts, and sealed blocks. For formats up to 6, each is translated to or from the record below. Old blocks stay as they are, and are translated when read.

## The record

Every movement of money is one record, little-endian. The ledger writes it, the leader checks it once, and the log, the open segment and the credit hold those same bytes.

| At | Bytes | Field |
|--:|--:|---|
| 0 | 1 | `0x7F`, with which no protobuf message begins |
| 1 | 1 | Kind: order, refund, top-up, payout, capture, void, expiry, loss, funding, fees |
| 2 | 1 | The two roles; flags for `clear_cart` and card funding |
| 3 | 2 | The lengths of the owner's name and the counterparty's |
| 5 | 7 | The lengths of the lines (3), the extras (2), and the key with its request (2) |
| 12 | 8 | Each party's **place**: 32 bits of its hash, which begin with its slot |
| 20 | 12 | The serial |
| 32 | 8 | The amount |
| 40 | 8 | The fee |
| 48 | | The names, the lines, the extras, the key |

- **Extras** are a protobuf message with all that a plain checkout lacks: reference, hold, reservation, status, and an offer's adjustments, operator and expiry. A later feature adds a field there, through `KnownCommands`, and no layout changes. Applying reads them only if there are any.
- The key comes last, so a credit is the same bytes cut short.
- What the leader adds to each command today is the same for nearly all: the opening credit, the epoch, and how far it searched. That goes once into the entry. A command that found something in history is followed by a `Recalled`.
- The leader's check replaces the format gate for records. Followers check only lengths, since the entry has a checksum and a stamp.
- Carts, products, reservations, moves and ticks stay protobuf commands. Those that move money build a record and post it, so `FlatCheckout` and the second path in `Checkouts` and `Writes` become one.

Searching and applying take 64 records at a time: hash all, touch all, then decide in order.

## Accounts

An account is a cell of 64 bytes, outside the heap, changed in place.

| Bytes | Field |
|--:|---|
| 8 | A tag: hash, role and the name's length |
| 16 | The balance, and the last sequence |
| 6 | `not_before`, in milliseconds |
| 2 | The last checkpoint before it changed |
| 32 | The name, packed as a `Text` is, so a UUID takes 16 |

A longer name, held money and a carry take a second cell. Merchants are few and hot, so that costs no miss.

**Cells are saved as today's rows, but only at a checkpoint.** A checkpoint takes the list of changed cells. A cell that changes again before the flush thread has copied it is copied first, so applying never pauses. An unchanged cell may be evicted.

| Option | Cost for a checkout | Verdict |
|---|---|---|
| A row for each posting, as today | 8 to 10 µs, by a knock-out | |
| Closing balances in sealed blocks, as in the prototype | 0.2 µs | A dormant shopper's last block is in the archive, so its checkout would need that. In the index, a balance would rest on a hash that no block confirms. Books, moves, scans and backups would all change. |
| **Changed cells as rows, every 3 million records or 30 s** | About 1 µs with 2 million shoppers on three shards; 4.5 if none ever repeats | Chosen. The table's format, cold reads, moves and the books stay as they are. |

A restart replays at most those records, which is about 3 s at the prototype's speed, and the log must keep them: about 500 MB. This is the estimate most likely to be wrong, so measure it first.

## The open segment and its seal

The open segment has each record once, and 8 bytes for each posting: the owner's place, the record's address, and the side. Beside the record stand the time of posting and both sequences. A seal radix-sorts the postings, and builds the index's items in arrays.

A block of format 7 has its version in its frame. Owners are in the order of their places, and then of their names. An entry is the record without its owner's name and the places, with numbers as varints. **A slot's merchants get blocks apart from its shoppers',** for the feed.

Every replica still seals at the same entry and writes the same bytes, but each starts the work at a time of its own.

## Credits

An entry's records for one other group are one notice, of up to 24 KiB. It has one sequence in its stream, so the outbox, receipts and recollections work on notices as they do now. A receiver posts those records whose owners are open there, and passes the rest on as a new notice in the same step.
Only `accept-loss` and `books` look inside a notice, to add up what is in transit.

## Indexes

- A run covers a range of 256 slots, so a move or a rebuild takes whole files, and a merge is a sixteenth of today's size. Eight are merged at once.
- An item is 16 bytes at a fixed place. The filter is in the order of the keys, so writing it misses no cache.
- A block's item also has its first and last time of posting.
- A replica needs indexes only to search, and only a leader searches. So a rebuilt one votes once it has the table and the open segment, and may lead once its runs have come.

## What the marketplace needs

| Feature | In the format |
|---|---|
| Offers | The fee in the head, the rest in the extras. The offer's id is the key, so it pays once. The store checks the expiry after the key, so a paid one replays. |
| Commission | The merchant's cell gets the amount less the fee. Fees add up in a row for each slot and operator, which moves with its slot. A tick sends each sum as one record of kind *fees*. A refund or partial capture subtracts its share, rounded on the order's running total so that the shares add up. |
| Card orders | An order with the card flag and no debit opens a hold that is *unfunded*. *Funding* is the operator's write on its own group. Its notice ends that hold, or is sent back if the hold has expired. The operator's answer waits for that, as a top-up's waits for its credit. |
| Revocation | `not_before` in the cell and its row. Gateways follow revocations as pricing follows prices, since quotes and polls read no account. |
| The feed | No record of its own. A cursor is a window of posting time, and a place in it: slot, owner and sequence. A part is a range of slots. Sealed windows are read from merchants' blocks, found by their times, and the open segment's postings are in time order already. A slot's time never goes back across a move, so a cursor names no group. An event's id is its merchant and sequence, with its digest. |
| Timelines | The group's record lists each fork: an id, its parent, the last entry kept, that entry's time, and the reason. A feed's cursor has the newest id that it saw, and gets 400 if a later fork cut into what it has read. |

## The order of work

Each of the first four steps is in force when it lands, and is held against `ModelGroup` and the stored samples.

| Step | Needs format 7 | Touches |
|---|---|---|
| 1. Cells, and rows at checkpoints | No | `rows`, `Postings`, `Flusher`, `LogRetention` |
| 2. The record, one path for money, and batches. Old commands are translated. | No | `requests`, `commands`, `Intake` |
| 3. The open segment of records, sealed as old blocks | No | `recent`, `Sections` |
| 4. A replica that votes before its runs have come | No | `Snapshots`, `Fitness` |
| 5. Records from the ledger and in the log; notices of many | Yes | `ledger`, `settlement`, `cut` |
| 6. New blocks and runs | Yes | `history` |
| 7. The rows and fields of the table above; then the rise | Yes | `commands`, `trust` |

Steps 1, 2, 4 and 6 touch different packages, and can go side by side once the record's class is fixed. While a format up to 6 is in force, `history_sum` and `Effects` must be computed from the old bytes, or old replicas would outvote the new. That costs a translation for each posting, until the rise.
