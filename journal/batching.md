# Batching follows how short CPU is

## The problem

Every loop paused 0.5 ms between turns, and a shard [spaced its rounds](round-spacing.md) by up to 8 ms, at any load. So a cluster at half of its capacity took 15 ms to answer, to save CPU that nobody needed.
The aim was 3 ms at the median and 10 ms at p99 up to half of capacity, with capacity and its cost unchanged. **The aim was missed: we reached about 5 and 15.**

All runs are `compact` with open-loop checkouts on a 32-core virtual machine, two clusters at a time on separate cores and one disk. Each figure is from one run.

## What batching buys

12 cores, generator included; 100,000 shoppers; storage format 1; 16 s of warm-up, so the compiler is still in the CPU figures.

| Pause, spacing | 30,000/s: p50, p99 in ms; CPU-us | 58,000/s |
|---|--:|--:|
| 0.5 ms, 8 ms, as in 0.3.0 | 16.1, 28.9; 128 | 20.9, 43.2; 108 |
| The same, with the log over zeros | 15.4, 27.0; 119 | 20.9, 36.6; 103 |
| 0.5 ms, 2 ms | 8.7, 19.9; 135 | 10.9, 26.6; 109 |
| 0.15 ms, 0.67 ms | 4.3, 14.7; 167 | 6.9, 17.3; 129 |
| none, 0.67 ms | 3.9, 14.1; 173 | 7.4, 24.0; 129 |

No fixed setting serves both ends. Most of the saving comes with the first 2 ms of spacing, so spacing grows with the square of the signal.

## Which signal

| Signal | Result |
|---|---|
| Requests in the last round, as in 0.3.0 | It counts callers, not load: 32 idle ones wait 8 ms. |
| The loop's own busy share | 58,000/s: 6.8 ms at 127 CPU-us. Only the bottleneck batches; the other loops spend what is left of the machine on wake-ups. |
| That, or the loop's wait for a CPU over its run time | We expected this to show a full machine. It does not: the ratio was 0.2 to 1.3 at every load, and much the same at 30,000/s as at 58,000. With a weight of 2 it gave 5.3 ms at 152, and 8.1 at 111. |
| **The loop's busy share, or that of the CPUs it may use** | Below. It costs three small reads of `/proc` ten times a second. |

Batching lowers the signal, so the two settle at a busy share within the ramp. Where that ramp lies is the whole choice, and there is little room: without batching, half of capacity already keeps the cores 70% busy,
and with all of it, capacity keeps them 78% busy. A first ramp from 50% to 80% left half load at 14 ms, on a noisy host.

12 cores for the nodes and 4 for the generator; 2 million shoppers; storage format 2:

| | Capacity; CPU-us there | 83,000/s: p50, p99; CPU-us | 42,000/s |
|---|--:|--:|--:|
| Fixed (`turn_pause: 500us`) | 171,600; 54.5 | 15.3, 26.6; 65 | |
| Ramp from 70% to 90% | 166,900; 60.0 | 4.8, 14.6; 101 | 4.2, 12.0; 169 |

The second row batches too little at capacity, so the shipped ramp is 62% to 78%. That was chosen between these rows, and has had one run: at 80,000/s on 9 cores, beside other work, p50 was 4.3 ms and p99 25.6, at 59 CPU-us. Its capacity was not measured here.

The price is plain in the table: below capacity a cluster now uses CPU that would have been idle, so CPU per request means something only at capacity, and an autoscaler should follow demand and not CPU.
A topology that sets `turn_pause` to 0.5 ms or more keeps the fixed batching. `tallowpay` and `thousand` do, since a thousand nodes that each read `/proc/stat` would use a core for it.

## Why not 3 ms

With no batching at all, 2,000 checkouts a second took 3.6 ms. A checkout wakes some fifteen threads in turn, and waits for a sync; and the generator sends on a 1 ms tick, while latency counts from the planned time.
We did not separate these. Going lower would take fewer threads on the path, or polling.

## Syncs over zeros

A sync that appends must also record the file's size and blocks. With 8 KB writes on ext4, on a busy machine, three runs of 2,000:

| File | CPU-us a sync | p50, ms |
|---|--:|--:|
| Appended | 415-479 | 1.4-2.2 |
| Filled with zeros beforehand | 207-227, and 18-20 for the filling | 0.66-0.85 |

Reusing old segments would spare the filling, about 1 CPU-us a checkout. But a record's checksum does not cover its place, so an old record could pass for the rest of a torn frame, and that needs a new log format.
There is also nothing to reuse until the log has reached 256 MiB. Zeros keep the format, and work from the second segment on. They double what the log writes. The two rows of the first table differ by less than runs do;
the gain counts where rounds are many, that is, at low pressure.

## Entries in place

Messages and entries are now parsed as views of the bytes that arrived. With commands of 200 bytes, 200 to an entry, a follower's work from message to command fell from 127-161 ns to 61-79. The leader's packing and sending take 120-160.
That leaves under 0.4 us a checkout over three replicas, so we did not write the entry by hand, and the state machine still gets a copy of each command.

## Restart

Opening a full log (270 MB, 524,000 entries, in the page cache) takes a cold process 0.43 to 0.46 s. After all six store nodes were killed for 1 s:

| Load | Goodput back at 90% after | |
|---|--:|---|
| 19,000/s, on a crowded machine | 3.2 s | Replaying the log took each replica about 1 CPU-second, and applying then cost 1.3 to 1.5 times as much for over 10 s |
| 80,000/s on 9 cores, about 65% of capacity by the figure for 12 | 6.2 s | Writes resumed within 3 s of the launch |
| 142,000/s, 85% of capacity, first ramp | **24.7 s** | A replica led 0.2 s after it had started. The host was taking CPU from the machine in this run |

The aim at 85% was 5 s, and the promise is 15. At that load the permitted retries alone fill the cluster, and a cold one has less than its full capacity.

We expected the compiler to be the cause. In the second run it was done 3 s after writes resumed, yet applying a checkout, 3.7 us a replica before the kill, then cost 10.6, and still 6.5 after 19 s. That fits the
[empty cache of accounts](payment-journal.md): each of 2 million shoppers costs a read of the index and one of the journal when first seen. The next step is to fill that cache in the background at a start. It is not built:
the cache belongs to the apply thread, and a stale entry would be a wrong balance.
