# A payment is one record

## The problem

With 2 million shoppers a checkout cost 141 CPU-µs, of which the store took 105. It was a general transaction: three replicas parsed a small
program, loaded and saved two serialised heads, and wrote four rows, which RocksDB sorted once at the flush and again at every merge.

The roofline is a prototype's 1.2 µs a replica: flat commands, accounts changed in place, one journal record and a hash index. It had no restart,
reads, outbox or eviction, and its checkpoint stopped it for half a second. The aim was 18 µs for the whole store, so about 3 for each state machine.

All figures are from `bench/state`, on a 32-core EPYC virtual machine with other work on it: one shard of ten, 670,000 shoppers on it, UUID keys, settlement in both
directions, entries of 100 commands, a heap of 1 GiB. They are CPU-µs a write for one replica, with flushes, merges and GC. The same build varied by a third from one minute to the next, so
variants ran side by side, and only rows of one table compare.

## Options

| For accounts | |
|---|---|
| Heads in RocksDB, with a typed command | With 2 million shoppers nearly every checkout dirties a head of its own, so the rows and their merges stay. Not built. |
| A table in memory, saved at checkpoints | Needs a checkpoint that does not pause, and a second home for the accounts that do not fit. Not built. |
| **Each record says how its accounts stand** | Ten bytes a side. An account is the index entry of its latest record, so there is no checkpoint, and memory is only a cache. |

| For the indexes, 5 million checkouts | Whole | Applying | Flushing | Merging | Bytes kept |
|---|--:|--:|--:|--:|--:|
| Rows in RocksDB ([the patch](../experiments/index-in-rocksdb/rows.patch)) | 12.8 | 7.3 | 3.4 | 2.1 | 235 |
| **Sorted runs of our own** | 5.6 | 4.8 | 0.5 | 0.3 | 188 |

The RocksDB variant is flattered: it ignores colliding hashes. RocksDB keeps everything else, and its flush is still the one point at which a state takes effect.

An index that keeps one entry for each hash would lose an account to a collision. So an account whose hash is taken takes its next one, and its records say which. The model test runs half
its seeds with hashes of 4 bits, where that happens all the time.

A transfer is defined as the general transaction that it stands for. The short way handles only a new key with enough money; replays, declines and a full outbox take the general way. So
the rule exists once, and the model checks the short way against it.

Format 1 is not migrated. An account with no record yet starts from its head, and old keys are found where they are. There is nothing to interrupt, and a cost of one more search at each old account's first change.

Files are read with `pread`. Mapping them would be quicker, but a thread that faults on a stalled disk holds up every collection, and so the node's loop. That was reasoned, not measured.

## What each change gained

| Side by side, on busy cores | Whole | Applying |
|---|--:|--:|
| Format 1 | 30 to 42 | 22 to 31 |
| The journal and its indexes, with protobuf objects (a019218) | 10.4 | 9.2 |
| Commands read from their bytes; accounts prefetched for 64 commands at a time | 6.5 | 5.1 |

Later runs, not beside those: prefetching the filters, and sorting a buffer in one sweep, gave 5.6 (flushing 1.1 to 0.5). In a running cluster a tenth of applying was scans for outbox chunks, which are now found by name.
Asking the filter before searching for a head took a cart edit from 18.6 to 15.2.

| At the end, three runs each on reserved cores | Format 1 | Format 2 |
|---|--:|--:|
| A checkout | 30.2, 26.6, 25.5 | 5.0, 4.6, 5.5 |
| Bytes on disk for it, with files that await deletion | 452, 456, 603 | 187, 188, 188 |
| The longest entry, in ms | 4.8, 5.9, 4.5 | 1.7, 2.1, 1.8 |
| A cart edit | 14.5, 15.2, 16.1 | 13.0, 12.5, 14.3 |
| Reading a balance | 7.4, 7.7, 6.8 | 3.6, 3.8, 4.0 |
| Reading any 100 of a merchant's 130,000 events, which soon are cached | 90, 113, 81 | 28, 25, 25 |

## Wrong guesses

- That the new layout alone would come near 3 µs. It took 10, and 45% of applying was misses of the processor's cache: an account, a filter and an index's chain, one after another.
- That an opaque read whose result is dropped prefetches. The miss stayed where it was until the results were summed into a field.
- That huge pages for the heap would help here: 11.0 against 11.2. The caches and filters lie outside it.
- That four runs to a tier suit every index. An account that was not cached cost a read in each of nine. Merging its index two at a time took 12.2 to 10.4.

## What is left

- **5 µs is not 3.** The profile is now flat: prefetching 12%, parsing 9%, packing the record 10%, the rest in small parts.
- **Ten times the accounts.** With 6.7 million on the shard, of which 4 million are cached, and 33 million keys, a checkout took 12 to 14 µs against 5 while all were cached. The process stayed at 1,190 MiB, with the benchmark's own list of names.
- **A restart** opens that state in 55 ms, but with empty caches the next 160,000 writes took 4.1 s, and 2.3 s in the small state.
- **Cold history.** Any 100 of 2.7 million events took 163 µs, more than format 1 took in its smaller state. Each event is a read of its own, and on a cold disk the shard waits for each.
- **Cart edits** are general transactions still, and hardly cheaper.
- **A slot is no longer one range.** Moving one means picking its owners' records out of the journal.
