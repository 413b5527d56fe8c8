# One flipped bit gave a backup that lacked paid keys

**Seen.** After a bit flipped in a running replica's MANIFEST, `backup` exited 0 and replaced the good backup. The restore lacked 20 of 40 paid keys, its books balanced, and a key was charged again.

**Cause.** RocksDB takes a record whose length reaches past the end of the file for a torn write, and opens the version before it. The only check was that the checkpoint opened.

**Fix.** The applied index in the opened database is compared with the one that is known from elsewhere (`StoredPosition`).

| Where a state is opened | Known from | If it differs |
|---|---|---|
| A checkpoint is made, for a cut or a peer | The replica's memory | The replica is damaged, and is rebuilt. The cut turns to another. |
| A cut's checkpoint is opened again, as for `books` | The cut | The cut is taken again. |
| `backup` has fetched a shard | The cut | It turns to another replica. The last backup stays. |
| `restore` | `backup.json` | It refuses. 0.4.0 may have made such a backup. |
| The database is opened again after a disk fault | The last flush | The replica is damaged. |

The last was found by reading, and is the worst: the replica would have gone on from memory, and later flushes would have hidden the hole for good. It is checked while the database is open only for reading, since opening it for writing deletes the forgotten tables.

A start needed nothing new. An older state is a consistent one, and the log replays from its index; if the log begins later, the state already counted as damaged. Growth copies rows from the live state, and opens no files. A received snapshot is checked by the transfer.

**Not chosen.** Parsing the MANIFEST strictly. It would miss a file that is cut off between two records, and tie us to RocksDB's format.

**Tests.** `StoredPositionTest` flips a bit in every byte of a MANIFEST, and cuts it off at every length. `StoreFilesTest` repeats the whole case with real nodes. No test damages a copy between its source's check and `backup`'s own.
