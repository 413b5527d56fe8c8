# Keeping a full store as quick as an empty one

## The problem

With 100 million keys, release 0.2.0 had a capacity of 17,400 for an empty store's 49,200. It answered as much, with spikes in its tail ([several-machines.md](several-machines.md#a-hundred-million-keys)).
The figures of 0.3.0 are in [results-0.3.0.md](results-0.3.0.md#a-full-store).

## What was changed

These were not measured one by one at full size.

| Cause | Before | Now |
|---|---|---|
| Merges | RocksDB rewrote the data each time it doubled, flat out on up to two cores | Tiers of 7 to 10 runs, merged at the pace of the flushes. A full store's three replicas on a machine spent 0.2 to 0.5 cores on it, and an empty one's 0.1. |
| Deleting a merge's input | At once, which stalled a virtual machine's network for 30 to 70 ms | In steps of 2 MiB |
| Searches for new keys | Whenever the owner's filter was full | A filter of the shard ([key-hashes.md](key-hashes.md)), and 16 bits a key in RocksDB's filters |
| Collections | Up to 350 ms, to move the write buffers | The buffers are outside the heap |
| An empty page cache | The newest files were read ahead | First the filters and indexes of all files |

Filling through the cluster took 11 minutes for each run. `bench/state fill` takes 2 to 5, which made alternating runs possible.

## The runs before the final store

`capacity` on six 8-core virtual machines. During these the machines slowed: a fill took 100 s at first and 170 by the last row.

| Store of | Full or empty | Capacity | Remarks |
|---|---|--:|---|
| `3782b0d` | Full | None | Stopped near 130,000 with its disks full. Hard links to the filled files kept merges from freeing any. |
| `3782b0d` | Full | 156,400 | Merges filled two disks, and one machine's drill died at the end. |
| `3782b0d` | Empty | 162,100 | |
| `4d33796` | Empty | 147,300 | |
| `4d33796` | Full | 103,500 | |

No history of these was checked. Two half-hour drills that shared one machine also filled its disk, after 27 minutes, and were stopped; they were run again apart.

## Wrong guesses

- That a merge needs room for one copy of its input. Since it keeps pace with the flushes, they write as much again meanwhile. It now asks for two. Replicas that share a disk can still fill it between them.
- That reading filters ahead would cure the slow first 20 s on an empty page cache. Four of the five last runs still had a p99 of 280 to 700 ms there, while the applying threads read little from disk. The cause was not found.
- That RocksDB deletes a merge's input when the merge ends. If a read is under way just then, the files stay until the next merge.

## What is left

Anything that misses the page cache is read on the thread that applies the log. Fetching heads before their entry commits was not built.
