# A replica that was started on a full disk exited

**Found by:** Reading the code. It was listed as known.

**How it showed:** After a restart of all three replicas with one disk full, that one exited. The other two waited for its report, so the shard stayed down until somebody made room and started it again.

## Cause

RocksDB writes a new manifest whenever it is opened for writing. The folder for snapshots was deleted and made again. Any error of a start ended the process.

## Fix

- If the disk does not let RocksDB open for writing, it is opened for reading, as after a failed flush. The replica reports to its peers, and the flusher opens the database again once it can, also with nothing to flush.
- The folder for snapshots is emptied, and stays.
- Where even that fails, as on a read-only or failing disk, the node stays up with `disk_failing` and a `problem`, and tries again every 2 s (`PendingStart`). It tells its peers nothing: "I have nothing" would count as a lost disk.

Treating the state as damaged was rejected. The replica would have fetched a snapshot, onto a full disk.

**Tests:** `FullDiskTest`, on a real full file system; `PendingStartTest`; and `harness/finds/store-start-on-full-disk`, also with `--read-only`.

**Cost:** The errors are told by the system's English text, since neither Java nor RocksDB gives their numbers. Any other error ends the start, as before.
A replica that opened its state for reading may not load its filter of keys until its next restart, which slows checkouts of busy owners. One that has never flushed cannot open for reading, and waits.

**Left:** If the cluster's folder is on the full disk too, `start` and `run` exit with 1 and "No space left on device", since they must record the node's settings and process first. That was [fixed later](store-full-folder-launches-nothing.md).
