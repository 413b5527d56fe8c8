# Packed blocks

## The problem

A checkout kept 182 to 198 bytes in its segment on each replica, and sealing it took 5.5 to 6 CPU-µs over three. The goals were 90 bytes and 3 µs. Every replica and every later release must write the same bytes.

**The floor is about 75 bytes.** Four things are random: the key (16), its fingerprint (16), the request's id (12) and, on the merchant's side, the serial (12). Two parties, two times and four lines add about 19.
The two sides lie in different slots, which move apart. So they can share nothing unless a page of orders reads a second group.

## The design

| | |
|---|---|
| Names | An id with its role, a SKU with its quantity, a reference or a request's id. The first of a pattern becomes one of the block's **words**. The next is a byte for that word, and its own digits (0 to 9, a to f) two to a byte. A UUID so takes 17 bytes, and a name that comes again takes one. |
| Fields | One byte says which are there. The change is left out if the lines add up to it. Rare fields are copied as they are, and an odd entry whole. |
| Reads | An entry needs only the words, so a read unpacks only those that it wants. It gets the bytes that a plain block had, and all that follows is shared. |
| Size | A block ends at 16 KiB of *unpacked* contents, so the bounds on pages and memory hold. |

A compressor was not built: its output may change with its version, more than half of the bytes are random, and each read would inflate a whole block.

## Numbers

`SealBenchmark` with the nodes' JVM flags, for one replica of one group in three. Builds ran side by side on eight cores of a busy EPYC, where equal builds differ by up to 8%. "After" includes the new indexes, which came at the same time.

| Before (478dc85e); after | Bytes | CPU-ns to seal | ns to read an event for the feed |
|---|--:|--:|--:|
| Two lines, numbered ids | 182; 94 | 1,276, 1,314, 1,355; 1,093, 1,120, 1,242 | 146 to 179; 262 to 304 |
| UUIDs | 403; 198 | 1,647, 1,676; 1,960, 1,984 | 203 to 240; 363 to 531 |
| Random letters | 334; 252 | 1,568; 1,628 | 177; 454 |
| 100 lines | 3,150; 917 | 7,189; 9,432 | 1,950; 4,482 |
| 100 lines, random letters | 7,614; 5,637 | 14,294; 19,562 | 3,722; 8,800 |

| CPU-µs of a read, with numbered ids | Before | After | After, with plain blocks |
|---|--:|--:|--:|
| A key | 17, 16 | 27, 28 | 32 |
| A shopper's order | 27, 30 | 29, 34 | 48 |
| A shopper's page | 53, 47 | 57, 47 | 80 |
| A merchant's order | 34, 28 | 32, 28 | 37 |
| A merchant's page | 69, 61 | 83, 64 | 80 |

**The goal for CPU is missed, and long names or many lines cost more CPU than before.** So does each event that the feed unpacks. A seal allocates 141 bytes a checkout, where it took 171, and none of that lives long.

| Change, by itself | CPU-ns to seal a checkout |
|---|---|
| Packing, as first written | 1,339 to 1,813 |
| Fields read by their places, and a shortcut for names of up to eight bytes | 1,568 to 1,402 |
| Prefetching in a loop of nothing but reads | Gathering: 237 to 91. Huge pages make that 82 |
| Dealing subjects into buckets, in place of the JDK's sort | Nothing seen, against AVX-512. It was not timed apart without |
| Stating the fingerprint | 1,314 to 1,242, or 8 to 12% by profiles; 16 bytes more |

A flush writes the open segment too. It now falls just after a seal if it is due within a fifth of its limit. That was tested in simulated time, and not timed apart.

## What failed

**[Deriving the fingerprint](../experiments/derived-fingerprints)** gave 78 bytes. It lost because CPU limits a full machine, and the disk does not.
It also never matched a real gateway, which hashes one more zero byte. My benchmark shared the mistake, and the test that showed it did not run until later. So each replica tried three hashes for nothing, and a run on 32 cores took 8.2 µs where it had taken 5.9.

I expected a prefetch that first reads each item's size, and then only its own lines, to beat a blind one. It took 115 ns against 91.

## What stands in the way of 3 µs

By a profile of about 1,000 ns: SHA-256 takes 17% (the file, and a digest of each owner's last entry for [cursors](bugs/archive-outage-stops-old-cursors.md)), names 11%, gathering 16%, reading and writing fields 10%, the index 11% and sorting owners 7%.
The nodes' trap limits keep the JDK's own loops slow: a short hash takes 70 to 80 ns with them, and 55 without. No step has a large part, so the next is to seal on one replica and ship the files.
