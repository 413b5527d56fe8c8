# One cached head for each owner

Three replicas apply every checkout, so of a budget of 125 CPU-µs the state machine could have about 12 on each. The first
version (commit "Add a benchmark of the state machine") took 29 to 50, depending on how busy the machine was.

All figures here are from `bench/state`: shard 0 of ten, 200,000 shoppers, skewed merchants, settlement in both directions.
The machine was a 32-core EPYC VM with other work on it, and the same build varied by half from one minute to the next. So
variants were always run at the same time, and only rows of one table compare.

## What was wrong

That version already kept an owner's totals and the newest entries of its feeds in one record, the head. It read two keys for
a checkout, the head and the once-key, and I had guessed 1 to 2 µs for each. In `perf` the two came to about 9, nearly all in
functions that chase pointers: the memtable's skip list, the block cache's hash table, and binary searches in index and data
blocks. They hit RocksDB's caches. It was the processor's cache that they missed.

So the aim became to ask RocksDB nothing on the usual path.

| Read | Options | Chosen |
|---|---|---|
| The head | A map of objects, or Caffeine: 200,000 long-lived values replaced all the time, which a serial collector pays for in full collections (not built). A ring of bytes with a hash index, rewritten in place. | The ring, `HeadCache` |
| The once-key, which is nearly always new | RocksDB's filters: one probe for each sorted run. A filter for each owner, inside the head that is read anyway. | 64 bytes in the head, `KeyFilter` |
| A cart | A scan, which has to seek in every sorted run. Keeping an owner's rows in its head until they pass 1 KiB. | In the head, `PackedRows` |

## Measured

1.6 million checkouts. "Calls" is CPU on the applying thread.

| | Calls, µs a checkout | Reading a balance | Reading an empty cart |
|---|---|---|---|
| First version | 21.4 | 5.8 | 17.8 |
| Filter and packed rows, no cache | 20.6 | 5.7 | 4.5 |
| Cache and packed rows, no filter | 17.2 | 2.7 | 2.0 |
| All three | **15.1** | 2.6 | 2.3 |

The filter without the cache gained almost nothing, though with the cache it gained 2 µs. It makes every head 64 bytes larger,
which may cost an uncached read what the filter saves.

The cache's cells were first multiples of 128 bytes. A head grows to about 370 before its feed is sealed, so each owner left a
trail of outgrown cells, the ring came round, and a later profile still showed block searches. Cells are now multiples of 400.

## Where it stops helping

Both were measured on the final design, where the usual figure for calls is 10 to 11 µs.

- **More active owners than cells.** With 2 million shoppers on one shard and a 768 MiB heap, calls took 27 µs. The target has
  200,000 on each shard.
- **Owners with many keys.** With 20,000 shoppers, calls took 12 µs at 60 keys each, 15 at 150 and 25 at 300, as the filters
  filled. The target of 100 million keys is 50 for each device. Rebuilding a larger filter from a scan whenever an owner's keys
  double was considered; a scan costs about 100 µs, which spread over 32 keys is what the filter saves.

Neither changes an answer, only its cost.

## The outbox is a feed too

With ten shards and log entries of about eight commands, an outbox row for each destination and entry would be nearly one put
and one delete for each checkout. Instead each stream is a feed whose newest 32 KiB stay in memory. A send that is acknowledged
within that never becomes a row, and only what is unacknowledged at a flush is written. This was counted, not built both ways.
