# Barring a product's old terms

## The problem

Pricing decides from its copy whether a checkout reserves units or is held. A product that was removed and created anew with 5 units [sold 40](bugs/shop-recreated-product-oversells.md), and no answer told a seller when a limit was in force.
A copy may be a second old when all is well, and 25 s old on a node that is cut off from the merchant's shard.

The aim: once a seller has a 200 for a stock, a removal or another hold, no later checkout escapes it. A plain checkout gains no call, no pricing node can hold a seller up, and new products are as quick as before.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| The seller waits until every copy has expired | 30 s for each change, and it rests on clocks |
| Pricing nodes hold leases, and the seller waits for each | A dead node costs a whole lease. A lease of 1 s ends sales through an outage of the merchant's shard. It rests on clocks |
| Every checkout asks the merchant's shard | A second call for all, and a hot merchant becomes a hot shard |
| Tell every pricing node or ledger | A frozen one cannot be told, and wakes with its old copy |
| Every shard keeps every product's terms | All shards grow with the whole catalog, and each import is written to all |
| One floor for each shard's copy, or each merchant's | One removal turns back the checkouts of other products, and a bulk removal does so for as long as it lasts |
| A list of recent changes on every shard | To forget an entry takes a clock, or else a floor, which a bulk removal drags up to the present |
| **A fixed table of times on every shard** | |

Every checkout is decided on its shopper's shard, whichever way it came. So that is the one place which an old copy cannot get around.

## How it works

1. A checkout from a copy carries the time of the merchant's shard at which that copy was confirmed. It travels as `after_ms`, which already meant "the time of the answer that this was made from". So no format had to be learned by the tiers, and a ledger of bc56b39e merely drops it.
2. An edit at the shard's time T that limits, removes or changes a hold leaves a row with T + 1. While that row is there, every applied edit of that product is answered with it, replays included.
3. The pricing node that got this answer logs a **bar** on every shard, and answers the seller once the shards that took it hold all 4,096 slots between them. It then has the row deleted.
4. A shard rejects a checkout, or a reservation, whose time is before the bar of one of its products. Pricing reads afresh, polls at once, and sends it again in the same attempt. That one has no time, and always passes.

The times are used only as a logical clock: a shard's never goes back, and a command is never dated before an answer that it was made from. So a read at T + 1 or later has seen the edit, also after the merchant has moved. A wrong wall clock changes neither fact.

Products share 16,384 cells, and nothing is forgotten. A product that shares a cell with one that has just been barred costs one more round on each node whose copy is behind. Slots that move take the source's latest bar along, for all products, since a new shard has had none.

## What it costs

| | |
|---|---|
| A plain checkout | No call. 7 bytes on two hops and in the log, one comparison in the store, and one small object in pricing. Its CPU was not measured. |
| A new product, a price, a stock in place of another | No call |
| A first stock, a removal, another hold | One more commit on every shard, shared by up to 400 edits, and one on the merchant's that nobody waits for |

One run on two shards and two pricing nodes, as processes on four cores of a busy machine:

| | |
|---|---|
| A new product, or a price | 7 ms at the median |
| A first stock, or a removal | 14 ms |
| 3,000 new products with stocks, and then their removal, from 32 threads of one Python client | 721 and 618 a second |
| A limit of 5 with a pricing node frozen, and 40 buyers as it wakes | 5 sold, twice. The seller waited 14 ms once, and 2.5 s with the other node frozen, which is about one deadline and a retry |
| A removal with the other shard dead | `unknown` within 20 ms, while other products' edits got 200 |

**While any shard takes no writes, such an edit is applied but answered `unknown`.** No design without a clock avoids that: the silent shard and a pricing node may be cut off together, and go on selling. Answering after 30 s would have brought the clocks back, for a wait that few sellers would sit out.

Pricing gives that outcome as an answer, which the gateway turns into `unknown`. Its own `unknown` would have counted towards a stall of all edits on the merchant's shard.

## Wrong guesses

- A position in the shard's list of changes seemed the natural stamp. It means nothing after the merchant has moved, and needed a new field in the checkout.
- A new kind of row for the pending bar would have renumbered the table's buckets. It is a named row of the merchant's kind.
