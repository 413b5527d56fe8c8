# The runs' tables of contents grew for ever

**Found.** From reading the code. Each run kept 8 bytes of heap for every block, 0.1 for each checkout, and writing or opening one took that again.

**Fix.** A run keeps at most 1/128 of the heap: the hash of every so many blocks, between which it searches the blocks themselves. The table is written and read in pieces. The file is as it was.
Reading the missing hashes from the file's own table was not used, because it has one checksum for all, and a flipped bit there would hide a paid key.

**Test.** `RunTest`. It sets the limit through a new parameter, so it could not be run on the old code.

**Cost.** Each run is read back once as it is written. With a heap of 512 MiB, a search of a run with over 89 million entries reads one more block for each doubling.
The number of runs still grows with the logarithm of the data.

## The heap at ten times the tests' size

The largest test stores 2.5 million prices. One state machine, without Raft or links, was given 25 million writes, with the serial collector, on three busy cores. The heap is that in use after a full collection, at every 2.5 million.

| Writes | Heap limit | Heap in use | Resident, first and last sample |
|---|--:|--:|--:|
| 50% checkouts, 10% cart edits, 40% new prices | 64 MiB | 11.4 to 13.9 MiB, with no trend | 198 and 232 MiB |
| New prices, 4,200 for each merchant | 32 MiB | 7.4 to 8.4 MiB, with no trend | 144 and 187 MiB |

So the heap does not grow. Resident memory rose by about 2 bytes a write, and was not seen to stop. [The allocator keeps it](store-resident-memory-creeps.md). No whole cluster was soaked.

`KeyHashes` keeps one page on the heap. Its 4 bytes for each key are on disk, and stay after the key has expired. They fill the filter of keys sooner after a restart, which costs searches and no memory. That was left as it is.
