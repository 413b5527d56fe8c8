# Comparing replicas' states

## The problem

Nothing compared what replicas hold. The trial in [format-gate.md](format-gate.md) left three replicas `ready` at one index, of which one lacked a paid checkout. Checksums cannot show that, nor a record that was wrong before it was written.

A comparison must find both an entry that was applied differently and stored data that differs. It must not be misled by how replicas lay the same data out:

- Each has its own hash seed, so indexes differ, and so does the `probe` in a journal record.
- Heads are saved, and feeds cut into chunks, whenever a replica flushes.
- Replicas that left format 1 at different entries have different parts of an account in the head and in the journal.
- A transfer whose two new accounts share a hash takes its long form on that replica alone. Its key is then in the table, and not in the journal.

## Designs

| Design | Finds | Why it was taken or not |
|---|---|---|
| A. Hash the files | Everything | No two replicas have the same files. Not built. |
| B. A sum over all contents, kept up to date and stored | Wrong applying | Every overwrite must first read the old value, which puts reads where rows have none. Old data needs a scan to begin it, and an old release would carry the sum along without updating it. It says nothing about the disk unless a scan checks it. Not built. |
| C. A digest of each 1,024 entries' effects | Wrong applying, within seconds under load | It stores nothing, so snapshots, restores and old releases need no thought. It is blind to data that nothing touches. **Built.** |
| D. A scan of the logical contents at a marked entry | Both | Alone it is too slow for a large store. **Built.** |

C and D share the reports and the verdict.

### What they cost

`bench/state`, 1.5 million writes, on four cores of a machine whose other cores were overloaded. Builds alternated. CPU in the applying thread's calls, µs for each write:

| | Before | With C |
|---|---|---|
| Checkout | 2.1, 3.4, 2.7 | 2.2, 2.8, 3.5 |
| Cart edit | 8.5, 7.9, 8.8 | 8.7, 8.3, 9.4 |

For checkouts the noise is larger than the cost, which is a CRC of the owner's key and three multiplications for each posting. A cart edit pays 0.2 to 0.6 µs to hash what it read.

D took 3.8 ms of the applying thread, to begin a flush, and then 28.8 s at a tenth of a core, for a million checkouts and their credits. That is 35,000 checkouts a second, and a shard gains 8,000 at the peak.
So 400 million take about 3 hours, and come round every 16 (calculated; disks that miss the page cache were not measured). A scan grows with the whole history. Sealed segments that are the same on all replicas would let it skip that.

### A view without waiting

The state's own checkpoint waits for a flush, so it could not be used. At a marked entry the applying thread only swaps its buffers. The flushing thread writes them, and links the table's files before it starts the next flush.
The journal only grows, so the scan reads the live files up to the marked length. Linking those would seal the last file at every scan, and opening them as an `Archive` would cut it back.

If a flush is already under way, the replica reports that it missed the scan, and the leader marks another entry 2 s later, up to 8 times. Copying the buffers would have held up checkouts.

The index of keys cannot be compared, but a lost entry there means a second charge. So the scan adds each of its entries, and subtracts the one that each payment should have. A sound index leaves zero.

## Who is rebuilt

Each replica judges only itself, so a leader is no special case. It gives way to a majority of the voters, of at least two.

- Learners do not count, since each is a copy of a voter.
- The majority must agree in all its digests. Otherwise three replicas, each odd in another part, would all give up at once.
- With two present, or three different, nobody gives way, and an alert pages.
- A majority can still be wrong: a replica that is rebuilt from an odd one before the next scan makes two. No rule can tell that from the opposite case. So the state that lost is linked into `outvoted/` before it is replaced.
- A marker among the state's files keeps the verdict through a restart. Otherwise the replica could lead until the next scan, hours later.

A first version called a difference settled if any majority shared the replica's own digest. With two replicas that are odd in different parts, the third then reported nothing, although nobody would be rebuilt.
Now its side must agree in everything too.

## Checks

- `DigestTest` plants seven kinds of difference whose checksums hold, and each shows in its own part. `DifferingReplicaTest` has a real replica forget a key under load; it is found, rebuilt and reported.
- `DigestSimulationTest` gives replicas their own hashes and buffers, with crashes, snapshots, empty disks and broken moves. 25 seeds of each of its two tests raised no false alarm.
- `StoredFormatTest` requires that the replicas of the samples of formats 1 and 2 agree. So did those of an upgrade from `5835c905`, and of its backup ([format-gate.md](format-gate.md)).
- Nine classes of system tests, with growth, rollbacks, damage, foreign folders and backups, were run once with the rest between scans cut to 2 s. They passed, with 498 confirmations by a replica and no alarm.

Not measured: what the flush that all three replicas make at a marked entry does to the latency's tail at the peak.
