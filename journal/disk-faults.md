# Disk and clock faults come from a preloaded library

## The problem

`kill -9` leaves the page cache alone, so a store that never calls `fsync` survives it. To test durability the harness has to throw
away what was not synced, for two writers that share nothing: our Raft log, written through the JDK, and RocksDB, written from C++.
It also needs slow and stalled syncs, a full disk, and a wall clock that is wrong for one process. And a drill runs at 85% of a capacity
that was measured without any of this, so the mechanism must not slow the disk while no fault is on.

## Options

Appending 4 KiB and calling `fdatasync`, 2,000 times; the range of three runs on a busy 32-core VM with ext4:

| Option | Write, median | Write and sync, median | p99 | Covers RocksDB | Needs |
|---|--:|--:|--:|---|---|
| No mechanism | 9-11 us | 327-423 us | 603-755 us | | |
| `LD_PRELOAD` library with undo records | 30-35 us | 402-419 us | 688-978 us | yes | a C compiler |
| ext4 on a loop device, to be shut down without flushing | 17-21 us | 1,293-1,865 us | 1,772-2,823 us | yes | root, a mount for each node |
| The log's own `Disk` interface | not measured | | | no | nothing |

The loop device was only timed, not built into the harness. It is the more independent witness, since the kernel decides what is lost.
But it makes every sync three to six times slower, tears no write, needs root, and leaves mounts behind when the harness is killed. Slow syncs
and clock steps would each have needed another tool.

## Decision

One library of about 200 lines, compiled when a drill needs it and preloaded only into the nodes that a fault may hit. The harness steers it
through a shared page, in which the library also counts the calls that it held or failed; that count is the proof that the fault took hold.

Before each write it records the offset, the old size and any bytes that will be replaced. A sync is recorded with the time at which it *began*,
since it says nothing about writes made while it ran. After the kill the harness undoes the rest, newest first, and keeps a random part of the oldest.
Files are known by inode and birth time, because RocksDB renames files and ext4 reuses inode numbers.

A sync takes 0.4 ms, so at a random instant there is next to nothing to lose, and a replica that acknowledged before syncing would nearly always get away
with it. So no sync finishes during the last 100 ms before the kill. A correct replica acknowledges nothing in that time.

## What it cannot see

Directory operations count as durable at once, so a missing sync of a directory goes unnoticed. Writes through `mmap` are not recorded; neither writer
uses them. Only cutting a real machine's power covers those.
