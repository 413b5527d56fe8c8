# A dense log

## The problem

In format 8 a checkout and its credit took 190 to 210 bytes of each replica's log, a third of all that the stores wrote, and [the disk stalled under that](slow-spells.md). The loops took 6 to 8 CPU-µs over three replicas.
The aim was 90 bytes, and half the loops' CPU. **The bytes are 81. The loops were not halved, and the new format costs the applying threads about as much as the loops and logs save.**

All runs were on virtual AMD EPYC cores whose neighbours were busy, with the drills' traffic: ids such as `s1825824`, UUID keys, and 1 to 3 lines. Totals of one build differ by up to 15%.

## The floor

With three groups, two credits in three cross to another group's log.

| Bytes for a checkout | Format 8 | Format 9 | Floor |
|---|--:|--:|--:|
| Key and fingerprint, which are random | 38 | 32 | 32 |
| The key's serial | 14 | 12 | 0 |
| Ids, request id, lines, lengths and times | 80 | 18 | About 15 |
| Slots and hashes | 16 | 0 | 0 |
| Deadline | 4 | 0 | 0 |
| Its credit | 52 | 18 | About 15 |
| **All** | **204** | **81** | **62** |

The serial stays, because its SHA-256 and spelling take 0.13 µs on each replica. A credit's checksum stays too, since working it out needs the source's very bytes.

Each sync also rewrites the page in which the last frame ended, and pads its own. On ext4 without a journal it writes the inode's page as well. Counted at the block layer for one group at 120,000 a second, frames of 62 bytes a checkout became 68 of data and 5 of inodes.
So the disk takes about 8 KiB more for each sync. The kernel's count of dirtied bytes is about twice the truth, since it counts whole folios.

## The design

- An entry's checkouts, and a parcel's sales, are two **columns**. Text is one frame of Zstandard, and noise is stored as it is.
- Slots, hashes and the total are worked out again. A leader knows both numbers that a deadline is judged by, so it logs only a bit for each late command.
- **A frame expands at most eightfold,** or its text is stored as it is. Jobs, messages and a restore's replay are bounded in bytes of log. I first bounded only the text's length, and one caller's repeated ids then shrank fiftyfold.
- The leader packs a write as it arrives, and only goes over its writes again if one has expired or its token key was retired.

## What each gained

The same 83,000 checkouts of a real log, through the codec alone, as the best of 30 passes.

| | Bytes | CPU-ns, leader | CPU-ns, each replica |
|---|--:|--:|--:|
| Format 8 under plain Zstandard, by its own benchmark | 130 | 870 more | 240 more |
| Columns, with lines as protobuf | 92.5 | 852; 891 | 307; 321 |
| Lines as columns too | 80.8 | 820; 853 | 324; 337 |
| That, with a table of 64 places for 1,024 | 85.4 | 810; 825 | 321; 332 |
| With matches of 6 bytes for 7, and 4,096 places | 81.1 | 843; 939 | 338; 381 |
| Later, side by side: with a record of each checkout | 80.8 | 803; 758; 808 | 317; 306; 307 |
| **Without it** | 80.8 | 771; 740; 754 | 297; 286; 297 |

The leader's figure includes parsing and SHA-256, about 450, which format 8 also had. Opening an entry of format 8 took about 140 a replica in a cluster's profile.
Making a context of Zstandard for each frame took 2% of an applying thread, so they are kept.

One group at 120,000 a second on eight cores, in CPU-µs over three replicas, one run each. The gateways' figure shows how fast the machine was.

| | Loops | The leader's | Logs | Gateways |
|---|--:|--:|--:|--:|
| 478dc85e | 4.8 | 3.5 | 1.0 | 8.9 |
| Columns, and one reading of the clock for an entry | 4.5 | 3.4 | 0.8 | 9.5 |
| A write keeps what each round asks of its call | 4.5 | 3.4 | 0.8 | 7.9 |
| Packed as it arrives | 4.2 | 3.3 | 0.7 | 9.5 |

The third row gained nothing that showed. I had blamed chains of references, but any second pass over the writes misses the cache.

## Offered checkouts of limited products

A model-run review of 0.6.0 found that they never took the flat path. The ledger put the reservation after the terms, and the flat reader wants fields in the order of their numbers. It now writes them in order.
A checkout that clears what was bought takes the flat path from format 9. `CommissionTest` checks both. Neither was timed.

## Costs

- Opening an entry was 17 to 19% of an applying thread, and 5% before.
- A byte of log stands for 2.4 times the work. A follower may be that much further behind before it takes a snapshot, and a restore may replay that much more after its base.
- Until format 9 is in force, a leader logs a parcel's sales unpacked. The earlier packing is only read.
- One more native library, with under 1 MiB outside the heap for each thread that uses it at once.

## What lost, or was left

| Guess | Result |
|---|---|
| Direct I/O for the log | In a loop of 42 KB frames, 103 to 154 CPU-µs a sync for 143 to 165, and no quicker. That is at most 0.3 µs a checkout, and backups would read the disk. |
| Huffman codes without matches | By Zstandard's benchmark, twice as fast, for 9 more bytes. Its Java binding has no switch for that. |
| Deriving the fingerprint | 16 bytes, for a SHA-256 on each replica and one on the leader. Not built. |
| The leader applies the objects that it searched | It would save one opening in three. But a leader would then apply other bytes than its log has. Not built. |
| Searching on another thread | It would relieve a leader's loop by two fifths, and add to the sum of CPU, which is the limit. Not built. |

## What stands in the way

The profile is flat. Of a leader's 3.3 µs, parsing and SHA-256 take 0.5, the filters and the accounts' index 0.5, packing 0.4, answering 0.3, and frames and admission 0.3. Deliveries add 0.5 among three groups.
The rest, and all of a follower's 0.5, is paid for each round and tick.
