# Commission

## The problem

A marketplace takes a fee from every order. Its seller must never be able to withdraw that, the operator must have it within a minute, and no checkout may wait for the operator's shard.
One account that changed with every order would bound the whole cluster: a stream carries about 80,000 credits a second, and the target is 600,000.

## Where a fee waits

| Option | Entries for the operator | Verdict |
|---|---|---|
| A third posting for each order | One for each order | A hot account, and half as much history again. |
| A second number in the merchant's account, which an operator's call sweeps | One for each call | The operator must know and poll all its sellers, and a merchant may sell through two operators. |
| A sum for each slot and operator, as [first designed](flat-store.md) | At most 4,096 in each period | Every row has an owner, and a slot is none. The operator's event could not say whose fees these were. |
| **A sum for each merchant and operator, sent after 10 s** | One for each merchant that has sold, in each period | Chosen. It is a row of the merchant, so moves, backups, scans and lost slots needed no rule for it. |

With 50,000 busy merchants that is 5,000 entries a second, whatever they sell.

The sums are in memory, like reservations, and become rows only for a flush or a move. A row for each sale would have cost what [cells](account-cells.md) saved.
Memory is bounded by 32,768 sums a shard. A fee that finds no room is sent by itself, which is slower and still right. The bound counts sums and not bytes, since all replicas must take the same way.

**A new kind of row was the first plan, and is wrong.** Discarding a slot goes by 256 buckets a step, and a slot has one for each kind. A ninth kind would change those steps under format 6, and old replicas would outvote new ones. So the sums are among the merchant's other rows.

## What the merchant's history says

An entry's `change` is what the balance got, and `fee_change` what went beside it. So a balance is still the sum of its events' changes, and the sweep needs no entry on the merchant's side.
A held order holds its whole total, and the fee is taken at the capture. So a void or an expiry has no fee to return.

`books` counts unsent sums as in transit. A line of their own would have been a new kind of balance that may be negative; and whoever waits for nothing to be in transit should wait for these too.

## Rounding

A capture of `c` earns `floor(fee * c / total)`. Refunds of `r` in all have returned `floor(earned * r / c)`, and each refund returns the rise in that.
So the shares add up to exactly what was earned, in any number of refunds. `r - floor(earned * r / c)` never falls as `r` rises, so a merchant who has kept its proceeds can always refund everything.
Rounding each refund by itself would return nothing of a fee of 7 in ten refunds of 10 out of 100.

## A fee that the operator has spent

| Option | Verdict |
|---|---|
| Decline the refund | The merchant's shard would have to ask the operator's, and a shopper's refund would depend on a third party. |
| The merchant pays it all, and claims the share later | A merchant who has the total less the fee could not refund the total. |
| **The operator is debited unasked** | Chosen. Operators issue money, so their balances are mostly negative anyway. One at its floor passes it, by no more than the fees that it has had, and can issue nothing until it is back. [From format 9](bugs/pledges-and-fees-miss-the-floor.md) the floor counts fees as spent, so it does not. |

## After a loss

A shard that goes back to before a sweep sends that sum again, and one that loses a sweep's credit never gets it. Both show in the books, and `accept-loss` books the difference, as for any credit.
A lost hold comes back with its terms, so its capture still pays the fee. An end that a shopper gets again must leave the fee out of what it returns.

## The cost

`GroupsBenchmark` with `-Doffers=true`: three groups, 50,000 merchants, and offers with tax, shipping and a fee. These are CPU-ns for each checkout on one replica, in two alternating runs on four busy cores.

| | Plain | With an offer |
|---|--:|--:|
| Applying checkouts | 2,160; 2,330 | 3,200; 2,370 |
| Applying credits, and sweeping | 920; 990 | 1,870; 1,450 |
| Seals, flushes and merges | 2,360; 2,390 | 3,490; 2,840 |
| Collector | 70; 60 | 270; 250 |
| Bytes in the log | 221 | 286 |

The quieter pair differs by 1.1 µs a replica, or 20% of the state machine's work. A part is the terms, which make an order a quarter longer, and a part the search for its sum.
The first layout had the fee in the record's head and the rest in extras. Terms as one message that is copied unread from the offer to both entries were simpler for every tier.

Once plain checkouts and their credits were [logged as records](logged-records.md), the gap grew, since a sale with terms is not packed. Three alternating runs:

| | Plain | With an offer |
|---|--:|--:|
| The leader's search | 1,870 to 2,040 | 2,440 to 3,020 |
| Applying checkouts | 1,650 to 1,780 | 2,230 to 2,780 |
| Applying credits, and sweeping | 560 to 610 | 1,550 to 1,890 |
| Seals, flushes, merges and the collector | 2,260 to 2,370 | 3,230 to 3,690 |

That is 2.5 to 3.7 µs more on each replica, or 8 to 12 µs for a group. **The goal was a tenth more, and the store misses it by far:** its state machine takes 50 to 75% more.
In a profile of searching and applying, 14% is parsing entries again, 9% the search for the sum, which misses the cache, and 4% the format's check of notices that are not packed.

Two changes followed, with no new format. A sum is now found through an array of hints, by the hash that its merchant's record already has, and is prefetched with the accounts. And a record's terms are read without checking its lines again, and only once by a leader.
One run each, on shared cores and under a profiler; the last two of its four reports:

| | Plain | With an offer, before | After |
|---|--:|--:|--:|
| The leader's search | 1,850; 1,840 | 2,470; 2,360 | 2,150; 2,180 |
| Applying checkouts | 1,620; 1,510 | 2,280; 2,260 | 2,050; 2,120 |
| Applying credits, and sweeping | 550; 510 | 1,550; 1,520 | 1,270; 1,370 |

For a group, that gap went from 5.7 µs to 4.3. By the profile, the hints took a sum from 670 ns to 330, and the terms saved a replica 70 ns and a leader about 250 more. Seals and flushes differed by less than their noise in these runs.
Most of what is left is that a sale with terms is not packed: each replica parses its notice (190 ns), and checks its fields against the format (220). Packing it needs a new format. The check stays, since it stops an old replica that would otherwise read a notice differently from its leader.
