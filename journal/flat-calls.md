# Flat calls

## The problem

In 0.3.0 a checkout cost pricing about 9 CPU-µs and the ledger 12, at 50,000 a second. Each parsed the request into protobuf objects and strings, and built the next
message from more of them: 3.4 and 6.2 KB of allocation. A profile showed no one large cost outside the kernel. Protobuf, Netty's buffers, the map of calls in flight, the
clock and SHA-256 each had a few percent to a fifth.

The floor is what a tier must do anyway: two reads and two writes a turn, a table look-up for each line (a cache miss, 0.3 µs), and for the order's id two SHA-256 blocks. That is
about 1.5 µs a call, plus the cost of a turn divided by the calls in it.

## Options for the messages

| Option | For | Against |
|---|---|---|
| Generated protobuf classes | Nothing to write | The cost above |
| A fixed binary layout of our own | The cheapest to read | Names have any length, so it needs offsets too. Fingerprints are digests of the protobuf bytes and the log holds protobuf, so both forms would have to exist. Not built. |
| **Protobuf's bytes, read and written in place** (`FieldReader`, `FieldWriter`) | One schema. Rare operations and all tests keep the generated classes, and so check the hand-written code. | Reading and writing fields is still about a tenth of pricing's CPU. |

## What each change gained

`bench/tiers 'checkout 2'` at each commit: real links, batches of 32, a store that only agrees. CPU-µs of the tier's loop, kernel included, in three runs, and bytes allocated. The ten
commits ran side by side on a 32-core virtual machine, on three cores each. Like runs differ by up to a tenth, and by more in the last two rows.

| Change | Commit | Pricing | Bytes | Ledger | Bytes |
|---|---|---|--:|---|--:|
| Before | `a4d9b5a` | 8.6, 7.8, 8.5 | 3,430 | 10.3, 10.3, 10.4 | 6,230 |
| Frames through a plain `ByteBuffer` | `2feda20` | 7.6, 7.9, 8.1 | 3,360 | 10.0, 10.0, 10.6 | 6,210 |
| Calls in flight in an array (one run lost its port) | `f14d46f` | 7.4, 8.0 | 3,290 | 9.7, 10.3 | 6,130 |
| One reading of the clock for several calls | `4e45b6f` | 7.8, 7.9, 7.7 | 3,300 | 10.1, 9.9, 10.4 | 6,150 |
| Baskets priced in place | `4722e0c` | 6.4, 6.2, 6.5 | 2,130 | 10.6, 9.9, 9.8 | 6,100 |
| SipHash for the price table | `fd14765` | 5.5, 6.1, 5.5 | 1,940 | 10.4, 10.6, 10.1 | 6,100 |
| (Inner tiers no longer pace: [the pacer](one-queue-one-pacer.md)) | `ac93fd5` | 5.8, 5.5, 5.1 | 1,940 | 9.3, 9.8, 9.8 | 6,100 |
| Small classes for lambdas; the gate on the shared reading | `eb90a8c` | 5.1, 5.2, 4.8 | 1,930 | 9.6, 10.1, 9.2 | 6,140 |
| (The store's typed transfer) | `e4a0882` | 4.7, 4.9, 4.4 | 1,930 | 7.2, 7.6, 6.0 | 3,850 |
| The ledger in place | `c656f0d` | 5.2, 4.8, 4.1 | 2,050 | 5.5, 5.0, 3.9 | 2,180 |

| Pricing alone | First commit | Last commit |
|---|---|---|
| A quote of 2 lines | 5.0, 5.8, 5.5 | 3.2, 3.2, 3.2 |
| A quote of 20 | 15.3, 18.8, 14.4 | 8.7, 8.9, 7.7 |
| A checkout of 20 | 18.1, 15.0, 15.8 | 11.7, 10.5, 8.3 |
| Adding to a cart | 10.7, 10.3, 8.8 | 6.7, 7.7, 6.5 |

Writing a cart addition's transaction directly (`abee541`) then took its allocation from 4,080 bytes to 2,144. Its CPU was not timed on a quiet machine.

## Wrong guesses

- **That the links' own code was worth 2 µs a tier.** The three changes to it gained 0.2 to 0.7 together, and none is outside the noise by itself. `HashMap.removeNode` had 3% of the
  profile, but that was the first touch of a call that had been waiting for 10 ms, and the cache miss simply moved to the next line that reads the call.
- **That metrics should be updated once a turn.** The profile gave the counters about 1%, so they were left.
- **That a lambda costs what an object does.** The profile showed `Unsafe_AllocateInstance`, a native call, under every lambda that captures a variable. The nodes run with
  `-XX:PerMethodTrapLimit=0` ([first-fault.md](first-fault.md)), and C2 then does without its intrinsic. In a loop a lambda takes 46 ns with the flag and 8 without; a record takes 4 to 6.

## The JVM's flags

Three clusters side by side on 8 cores each, 35,000 checkouts a second, turns 0.5 ms apart. CPU of all tiers, over that of the cluster that ran at the same time.

| Flags | Against | Ratio | Kept |
|---|---|---|---|
| Huge pages | None | 0.95, 0.97 | Yes, from 512 MiB of heap. Earlier trials showed nothing; the store now reads its tables at random. |
| And a young generation of 16 MiB in pricing and ledger, to stay in the cache | Huge pages | 0.99, 0.98 | No: those two tiers did not change. |
| And one of 4 MiB | 16 MiB | 0.99 | No: collections cost those tiers 0.4 µs more. |
| And the usual limits on inlining | Huge pages | 0.99, 1.00 | No |
| And the usual trap limits | 16 MiB | 0.95 | No: they cost seconds of recovery at the first fault. |

Nodes with such a heap also get `io.netty.allocator.lowMemory=false`. That gained 6 to 9% in two noisy pairs of `bench/gateway/run`, and was not timed in a cluster.

## The shared reading of the clock

`Loop.roughClock()` gives one reading to 32 uses, and takes a new one for each turn, task and read of a link. Two things must not use an old reading:

- **Starting work.** The door and the route read the real clock before they start a handler or a call, as before.
- **Translating a deadline.** That is safe only if a frame never seems to be read before it was sent, which is why each read of a link begins with a new reading.

## What is left

In a cluster at 35,000 checkouts a second the two tiers cost 7 and 8 µs, well above the table, because a turn then carries only 17 calls. On `retail` at 45,000, waking, polling and
writing are about half of their CPU. That share falls only with fuller turns: a busier node, or a longer `turn_pause`.

**`retail` is not twice as cheap.** These are alternating runs at 50,000 requests a second, with 2 million shoppers, 200,000 products and turns 0.5 ms apart, on 12 cores of a machine whose other
cores were busy. That is a fixed rate and not either build's capacity, which was not measured.

| CPU-µs a request | Gateway | Pricing | Ledger | Store | All |
|---|---|---|---|---|---|
| 0.3.0 | 26.6, 24.2, 25.3 | 11.6, 10.5, 10.6 | 7.6, 6.6, 6.8 | 66, 56, 55 | 112, 97, 98 |
| `abee541` | 22.2, 21.2, 23.8 | 7.7, 6.9, 8.1 | 5.1, 4.5, 5.3 | 49, 45, 53 | 84, 77, 90 |

The store is over half of it. A cart edit is still a general transaction, for which each replica parses the command, loads and saves its shopper's head, and stores a key. A typed command
for it, like the transfer, is the next step.
