# Our own write buffer in place of RocksDB's memtable

Once reads were out of the way ([owner-heads.md](owner-heads.md), which also describes the benchmark and its noise), a checkout
still cost each replica 23 to 37 CPU-µs against an aim of 12. It wrote nearly four records: two heads, a key, the merchant's
copy of the order, and now and then a chunk. The top line of the profile was the memtable's `FindSpliceForLevel`; with the
comparisons and batch copying around it, inserting took about 7 µs.

## First, the settings

Two column families, heads and history, with sorted batches of 512 owners. 3 million checkouts, eight variants at once, in
CPU-µs a checkout.

| | Calls | Flush | Compaction | GC | Total | Bytes |
|---|---|---|---|---|---|---|
| Levelled compaction | 21.9 | 2.7 | 16.0 | 0.5 | 41.0 | 316 |
| Universal, at its defaults | 22.2 | 2.7 | 12.0 | 0.4 | 37.4 | 294 |
| Lazy: universal with 16 runs merged 6 at a time, larger blocks | 22.7 | 2.6 | 5.5 | 0.4 | 31.2 | 265 |
| Lazy, without insert hints | 21.4 | 2.5 | 5.1 | 0.4 | 29.5 | 268 |
| Lazy, with batches of 4,096 owners | 21.3 | 2.0 | 5.2 | 3.0 | 31.6 | 259 |
| Lazy, with 4 MiB memtables for 16 | 19.2 | 2.8 | 8.7 | 0.4 | 31.1 | 267 |
| Lazy, with no feed entries kept in heads | 22.1 | 2.8 | 6.5 | 0.4 | 31.8 | 330 |
| Lazy, with LZ4 | 23.0 | 3.6 | 7.2 | 0.5 | 34.3 | 224 |

Lazy merging was a clear gain. Nothing else was. I had expected sorted batches with insert hints to make the skip list cheap;
the hints gained nothing. Larger batches moved the cost to the collector and made the longest call 79 ms. A smaller memtable
moved it to compaction. I had also expected much from keeping feed entries in the head, and it saves disk but hardly any CPU.

## Then, no memtable

The memtable keeps its keys in order at all times, and we need order only for a rare scan and once for the flush. The log is
already our write-ahead log, so the memtable gave us nothing else. `WriteBuffer` appends to one reused array. A background thread
sorts it one slot at a time, writes a table file and has RocksDB ingest it. The memtable version is the commit "Test the state
machine on a full disk". 2 million checkouts, side by side:

| | Calls | Flush | Compaction | GC | Total |
|---|---|---|---|---|---|
| Memtable, best settings | 19.1 | 2.1 | 3.5 | 0.5 | 25.2 |
| Write buffer | 10.9 | 3.8 | 3.4 | 0.4 | **18.5** |

The buffer's side includes the larger cache cells, which by the profile account for up to 3 µs of the gain.

It also simplified recovery. A flush is one file, so there is no atomic flush across families; the durable index is that of the
last file ingested; and after a full disk the same buffer is simply written again. Java can ingest into only one family at a time,
so heads and history now share one, and stale heads ride along until their first merge.

Two things went wrong:

- `SstFileWriter` drops its file from the page cache, and Java has no switch for that. `fincore` showed 9 to 23% of new files
  resident, so the applying thread would have waited on the disk for the newest data. Each file is now read back through its
  checksums before it is ingested, and all of it is resident.
- Growing the arrays by a quarter at a time left their old copies in the old generation: 656 MiB resident, against 465 now.

## Tried on top, and not kept

3 million checkouts, side by side.

| | Total | Bytes | A page of 100 events, µs |
|---|---|---|---|
| As shipped | 17.8 | 307 | 110 |
| Huge pages for the heap | 17.5 | 307 | 110 |
| A first pass over each slot, to overlap the flush's cache misses | 17.9 | 307 | 118 |
| Saving heads 2,048 at a time for 256 | 20.1 | 297 | 86 |
| 4 sorted runs for 16 | 20.5 | 296 | 65 |
| LZ4 | 21.6 | 227 | 90 |

The last two are real trades. Fewer runs nearly halve the cost of a page, which one replica pays on a tenth of the requests at most, for
2.7 µs that three pay on every checkout. LZ4 saves a quarter of the disk for 3.8 µs on each replica; CPU is what the target is short of.

## As it fills

One run to 10 million checkouts on one shard, which is the target's 100 million keys over ten, with a 512 MiB heap. Each row is of the million before it.

| Checkouts so far | Calls | Compaction | Total | Resident MiB |
|---|---|---|---|---|
| 2 million | 10.3 | 3.1 | 17.7 | 471 |
| 5 million | 9.9 | 5.1 | 19.4 | 483 |
| 7 million, with a large merge | 11.0 | 11.1 | 26.4 | 484 |
| 10 million | 11.0 | 4.7 | 19.8 | 479 |

From 2 million on the mean was 20.5 µs. The data took 273 to 454 bytes a checkout, depending on where merging stood, and reopening
took 45 ms. A page of a merchant's 813,613 events took 94 µs, as it had with 163,042. A cart edit cost 12.7 µs.

The aim of 12 µs for a checkout is missed. What is left is flat: protobuf, and a few cache misses for each record. Two larger steps
were not built. The merchant's copy of an order is one record in three, but without it a refund needs a second call to the store.
And the leader could send followers finished writes, but it would have to evaluate commands before they are committed, and
followers would still pay for the flush and compaction, which are nearly half.

## Scans after an import

The buffer has no order, so a scan first sorted every buffered key of its range. After 100,000 prices had been set, one page of
128 held the apply thread for 40 ms, and every cold pricing node asks for such pages. Sorting only the lowest 256 keys at a time
brought it to 3.5 ms (a mean of ten scans, on a busy machine). A scan still looks at every key of its bucket.
