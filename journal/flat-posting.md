# One record for every movement of money

## The problem

Applying took 21 of a checkout's 106 CPU-µs at capacity. It also had two ways to pay: one for plain checkouts, and one through protobuf's builders for all else. Each checked funds, fences and the outbox, and each wrote both entries.

A profile of one replica gave, in µs for a checkout and its credit: accounts 1.3, reading requests and notices 0.9, the open segment 0.55, looking for the key 0.45, writing entries 0.4, the outbox 0.2, and other work 0.8.

## What was built

- **`Movement`** is what any payment comes to, and both entries are written from it. `Payments.pay` has the rules once. The short way of a checkout only decodes, and leaves a decline to the long way, which records it.
- **`Fields`** asks for each field in turn, where it used to switch on whatever came. It takes tags only in their shortest form. Protobuf writes no other, and a checkout that has one takes the long way.
- **Credits stay in memory** until a flush, up to 4 MiB. They used to become a row for each 32 KiB, which an acknowledgement deleted a moment later.
- **A cart's edit** copies the other lines as bytes.

The log, the notices and all stored bytes are as they were. `SameAsReleasedTest` pins a hash of every answer, parcel and digest of 2,000 random steps to what commit 309f02a3 gives.

## What each gained

`bench/state`, with 3 million checkouts of 600,000 shoppers, on a 2.1 GHz Xeon whose other cores were all busy. The same build varied by 10%, and each figure is one run, unless it says otherwise.

| Change | Applying, µs |
|---|---|
| Commit 309f02a3 | 4.3 |
| `Movement`, `Fields` and credits in memory, timed only together | 3.0 |
| [Cells](account-cells.md) | 3.1 to 3.4. Their gain is in flushes and merges. |
| One search for the payer's cell, and hashes without objects | Within the noise; 170 bytes less |
| A key's hashes handed on from the prefetch; followers index entries only when one is sought | Not timed; 0.14 and 0.13 by the profile |
| A cart's edit, with the profiler on | 7.4 to 6.2 |

## What failed

| Guess | Trial | Result |
|---|---|---|
| The loops over a number's bytes mispredict | [A word at a time](../experiments/word-varints), two pairs side by side | 3.4 and 3.1, with it and without |
| It waits for memory | 2,000 shoppers, who fit the cache | 3.0 against 3.4 |
| The nodes' limits on inlining leave too many calls | The default limits; or inlining forced for ten small classes | 3.2 and 3.1, against 3.2 |
| Masked vector copies stall | `-XX:UseAVX=2` | 4.1 against 3.9 |
| The limits on traps cost most | The default limits; and all of the compiler's defaults | 2.9; and 2.5, against 3.2 |

I had expected 1.3 µs. The profile is now flat: no method has over 3%. What is left is about 80 fields read or written, a dozen copies, ten checksums and as many hashes for each checkout, and the format asks for nearly all of them.

A first version checked nothing in `Movement.of`. `BadRequestTest` then stored a line with an unknown field, which the next start could not read. The old way had checked by accident, as it parsed its own entry again.

## What stands in the way

[The prototype](flat-store.md) applies a checkout in about 0.5 µs a replica, since one record with fields at fixed places serves as the command, both entries and the credit. Under format 6 each of those has bytes of its own, and old replicas compare their checksums.
Format 7 now has [such records in the log](logged-records.md).
Letting `FlatNotice` stand in for the format's check of a delivery would need no format, and save an estimated 0.2 µs a replica. It was left, since that check also knows each enum's values.
