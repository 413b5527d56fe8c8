# Filling the key filter at a start

## The problem

A shopper with hundreds of keys has a full filter in its head, so each new key is left to the filter of the whole shard ([key-search.md](key-search.md)). That filter is in
memory, and a start has to fill it again. Until then each such checkout searches some twenty sorted runs. That takes 13 us in a small store on a quiet machine, and took up to 100
with 17 million keys on a crowded one.

## Options

The last two were run with `bench/cluster/full-restart.yaml`: six 8-core virtual machines, 100 million stored keys, 100,000 checkouts a second from 20,000 shoppers. One run each, ten
minutes apart; filling the store took about as long both times.

| Option | Good before any fault | p99 in ms | Recovery from killing a leader | From killing the whole store |
|---|--:|--:|--:|--:|
| Read every key at a fixed pace (`3d5ec07`) | Not run. It took half a core from a small store that was recovering, whose owners' filters were enough. | | | |
| Read every key, from 30 s after the start, with as much CPU as the searches take (`4d33796`) | 93% | 701 | 16 s | 92 s |
| **Store a 4-byte hash of each key, flushed with the key** (`1458fa3`) | 100% | 36 | 0.1 s | 4.2 s |

The paced reading slowed down as it succeeded, since fewer searches paid for it, and was not done three minutes after a start. A replica that was replaying its log searched for every
key too, and fell further behind for a minute. With the hashes, a replica made about 10,000 searches in vain after a start, where it had made over 500,000.

The same build raised RocksDB's filters from 10 bits a key to 16. At 10, about one search in twenty read a data block from disk, on the thread that applies the log. The two changes
were not measured apart.

Saving the filter itself was not built. It is 32 to 128 MiB however little has changed, would need its own rule for the keys since it was saved, would not travel with a snapshot, and
would be void after a change of `heap_mib`.

## What it costs

Four bytes a checkout, of about 320. The hashes of expired cart keys stay for good, so a restart no longer clears them from the filter.

Release 0.2.0 adds keys without hashes. The shard's record therefore names the entry at which the hashes were last whole, and 0.2.0 advances only the applied entry. If the two differ,
the keys are read once and the hashes stored afresh.

`StoredKeysTest` was tried against four broken builds, and failed on each: trusting hashes that 0.2.0 left behind, not flushing the last page, and two ways of calling the hashes whole too early.

## What is left

The filter has a fixed size, and a shard at the peak outgrows it within a day. From then on busy owners pay for a search on most checkouts. A filter that grows would make memory grow.
