# Format 4

Nothing serves this format yet. Its messages are in `platform/store-api/src/main/protobuf/v4`.

## The problem

Format 3 cannot be kept for long, and cannot hold a shop.

- Its journal mixes all slots, and records point to each other by byte position, which differs between replicas. So nothing can be
  archived, mended from a peer or freed after a move. At the peak a replica grows by 131 GB a day (calculated from 190 bytes a checkout).
- An account's balance is its latest record, so no record can ever be known to be unneeded.
- A checkout drops its lines. There are no holds, stock or payouts. A refund is a general transaction of four branches, with three
  classes to find out what it may take.
- A slot's version is its group's number, so slots move only upwards.

Each of these alone would be a new format and a new converter. So they are designed together.

## The decisions

### Typed commands

The store's general transactions (branches, conditions, mutations) go. Each write is a message of its own, and the store knows its rule.

| Option | Why it lost |
|---|---|
| More conditions and mutations | A refund already costs twelve checkouts that way. Holds need a queue by time and stock needs several rows at once, so the language would grow by a construct for each feature. |
| Typed payments beside general carts and prices | Two ways to write, for five small commands. |

The price is that a new kind of write needs a new version in force. It did before too, without anything to say so.

### History is sealed by slot, and applying never reads it

A `Seal` in the log ends a segment, so all replicas cut at the same entry. A segment is one section for each slot, and a section is blocks
of entries sorted by owner and sequence. Blocks are numbered by slot, not by group. So a section, and the indexes that point into it, move
to another group unchanged, and an archived one moves as a reference of about 100 bytes.

Accounts are rows of the working set, so an entry has no balance and no pointer, and nothing has to be copied forward before archiving.

The leader searches sealed history before it proposes a command, off the applying thread, and logs what it found (`Recalled`). Applying
uses that and the latest segments, which are in memory.

| Option | Why it lost |
|---|---|
| Every replica reads history as it applies, as today | A refund of an archived order would stop all three applying threads until the archive answers. A log could not be replayed while it is down. |
| Every replica fetches ahead | Three times the requests to the archive, and one that fails still stops the log. |
| An order's status in a row | A row for good for each held or refunded order: about 40 bytes, over the 30 that may stay. Each later entry carries the status instead. |
| Compressed blocks | Two builds of a compressor may differ in output, and a rolling upgrade would then break equality. |
| One object for each slot and segment | 410 times the uploads, with ten groups. |
| A chain from each block to the owner's previous one | No local index for pages, but a shopper's page of 100 would be 100 archive reads in a row. |
| Short hashes in the key index | A false hit sends a *new* checkout to the archive. With 40 bits and 400 million keys that is one in 2,700. With 64 bits in a slot of a million keys it is one in 2 × 10^13. |

The trade: followers trust the leader's search. Its indexes have checksums, and each hit is confirmed in its block.

### One time, that follows causes

Each log entry has a time: the latest of the entry before, the wall clock, and the `after_ms` of its commands. A command that was made
from another group's answer carries that answer's time. This is a hybrid logical clock, and it does three jobs.

- **Cuts.** All entries up to any one time are a consistent cut. So a backup need not hold settlement, and a restore can go to any time.
- **Expiry.** A hold is due `hold_s` after its sale. Capture, void and expiry are steps of one log, and the first removes the hold.
- **`complete_through`.** An event has the time of the step that decided it, on both sides.

My first design cut by stream positions, as backups do today. That is wrong once there is stock: a reservation reaches the shopper's group
through a ledger and not through a stream, so a cut could have the payment and lack its reservation, and the unit would be sold again.

The cost is that time never goes back, so one clock far ahead would expire every hold and date all later events. The leader therefore
proposes the median of its voters' clocks. Money and stock stay right in any case.

For `complete_through`, a ledger reads every group's `Progress` twice, and then the page. Nothing is stored.

| Option | Why it lost |
|---|---|
| Date an event by its arrival | Trivially complete, but a sale that was acknowledged before midnight could be dated after it, and the two parties would disagree. |
| A watermark on each stream | Groups squared of logged heartbeats, and a notice that is passed on after a move slips behind two watermarks. |
| One round of `Progress` | A notice that is passed on between the readings of two groups is in neither. |

### Stock: reserve, pay, and fence

1. `Reserve`, on the merchant's group, sets the units aside under a new id. It settles no key.
2. `Checkout`, on the shopper's group, names the id. If it pays, the sale's notice ends the reservation. If the key is declined or was
   settled without that id, the same step sends a release.
3. If neither comes, a ledger sends `Fence` to the shopper's group. Unless the id has paid, it now never can, and a release is sent.

So a reservation ends only by the word of the shopper's log. A timer only decides when to ask.

| Option | Why it lost |
|---|---|
| Release by a timer | A payment can be late by any time, so it oversells. |
| Close the key to release | A refused key may be sent again. |
| Ids drawn by the ledger | A repeated `Reserve` that comes after the sale would take units under an id that has paid, and no fence would free them. |
| The fence as a notice | It may need an archived key, and would then hold up the credits behind it. |
| A row for each fenced id | They would stay for good. Ids rise, so one number for each shopper and merchant does. It may fence an earlier attempt of the same shopper, which is then refused and tried again. |

Units return to the *count* that they came from. A count begins when a product becomes limited, so one that is removed and made again with
a stock of 10 gets no units of its earlier life. A `PUT` replaces the whole product, so one without `stock` lifts the limit.

### Notices commute

A move lets one notice overtake another, so none may depend on order. A notice is the receiver's entry, ready made. Those about an order
carry its whole status with a version, and a reader takes the highest.

### The archive

An object's name has the cluster's identity and the SHA-256 of its content. So writing is idempotent, two leaders cannot disagree under one
name, a wrong object is noticed, and a restored cluster has no name in common with its forebear.
