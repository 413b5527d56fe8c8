# The flat store

## The problem

At bc56b39e the store took 53 CPU-µs of a checkout on one shard, over three replicas, and its floor is about 6.4. The whole budget for 600,000 checkouts a second is 30.
A checkout was parsed or rewritten five times: by the gate, the search, the apply thread, the notice and the seal. Each posting wrote a row. Every step handled one request at a time, so cache misses never overlapped.

A prototype inside the real store took 12 on one shard, and 21 on three. It served only plain checkouts and credits, on six busy cores. The design allowed 14.5.

## One engine, and a codec for each format

A rolling upgrade must serve throughout. Until the format rises, the new build must therefore apply old entries, seal the same bytes as an old replica, and give it snapshots that it can open.

| Option | Verdict |
|---|---|
| Move the old engine to `convert`, and switch at the rise | Every rule of money stands twice, for good. And a converter does not serve. |
| Convert all history at the rise | The archive is written once, and holds terabytes. |
| **One flat engine, with formats only at its edges** | Chosen. Most of the gain needs no new format, so it landed in steps that were each in force. |

## The design, and what became of it

| Part | Designed | Built |
|---|---|---|
| Accounts | Cells of 64 bytes, changed in place, and saved as rows every 3 million records | [Cells](account-cells.md), saved about every 850,000 checkouts at most. A restart bounds that. |
| Money | One record for every movement, written by the ledger | [One `Movement`](flat-posting.md) for all of them. [A record](logged-records.md) only for checkouts, written by the leader, so ledgers need not know a group's format. |
| Batches | 64 at a time: hash all, touch all, then decide in order | As designed, in [the search](store-loop.md) and in applying |
| Credits | One notice for an entry's credits | One notice each, which [the destination's leader packs](logged-records.md) |
| The open segment | Each record once, and 8 bytes for each posting | Each entry as protobuf, as before. The feed and every read parse those. |
| Blocks | The record's bytes, with merchants apart from shoppers | Those of format 4, [sealed in arrays](flat-seals.md) |
| Indexes | Runs for ranges of 256 slots, with items of 16 bytes | Runs of all slots, merged eight at once, with one item fewer for each owner |
| A rebuild | Votes before its runs have come | Not built |

Closing balances in sealed blocks, as the prototype had them, cost 0.2 µs where rows cost over 2. But a dormant shopper's last block is in the archive, so its checkout would need that. Books, moves, scans and backups would all have changed.

## What stands in the way

1. **Seals** now cost as much as applying does. Of a replica's 1.9 µs, gathering items from memory takes 0.5, hashing and writing the file 0.3, the index 0.3, cursors' digests 0.25, rewriting entries 0.2 and sorting owners 0.2. No other order of gathering was faster.
   The one large step left is to seal on one replica, and ship the files.
2. **Applying** takes 2 µs a replica, where the prototype took 1.1 on three shards. About 0.55 is accounts, 0.3 the open segment's pages and indexes, and 0.3 allocating. The rest is the calls between the rules of money, which the nodes' compiler flags keep from being inlined. A second, fused way to pay would state those rules twice.
3. **The leader's loop** spends 1.8 µs on the search, half of it on parsing and SHA-256. A ledger could send the record, but that only moves the work. Rounds and timers cost each group a fixed third of a core.
4. **Flushes** follow the time that a restart may take.
5. **A rebuild** still copies every run before it votes. A replica without its runs would need a stored mark, and so a format. Its seeds and runs are one source's own, so that source would have to keep them through a second transfer, and a crash of either would begin it again. Meanwhile the replica could give no snapshot, backup or move.
   Runs for ranges of slots would not shorten that, since a rebuild needs all slots. They need no new bytes either: a run already lists the slots that it has dropped.
