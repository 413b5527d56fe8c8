# How a pricing node gets its prices

A checkout should cost the store one command. Each price that a pricing node lacks adds a query. With 120 nodes, a million
products and 700 baskets a second on each node, one node sees any given product seldom, so an ordinary cache stays cold
for a long time.

## Filling the copy

`ColdCopyExperiment` in `tier-tests` starts one node with no prices against ten real state machines: 50,000 merchants with
20 products each, both drawn with Zipf 0.9, one to three lines a basket, 700 baskets a second of simulated time. One run,
on a shared 32-core machine. The CPU is real, for all 300 s, and covers pricing, the store and the simulation, but no sockets.

| Extra rows with each query | Queries a basket: 0-10 s | 10-30 s | 30-60 s | 60-120 s | 120-300 s | All queries | CPU s |
|---|---|---|---|---|---|---|---|
| 0 (a plain cache) | 0.77 | 0.64 | 0.56 | 0.49 | 0.40 | 97,011 | 1.53 |
| 32 | 0.67 | 0.43 | 0.29 | 0.18 | 0.05 | 30,785 | 1.81 |
| **128** | 0.53 | 0.23 | 0.04 | 0.001 | 0.000 | 7,829 | 1.42 |
| 512 | 0.27 | 0.004 | 0.000 | 0.000 | 0.000 | 1,979 | 1.30 |

After five minutes the plain cache held 156,000 prices and still queried for two baskets in five. Fetching all million took
no more CPU than its misses did, before counting the network hop that each miss also costs.

Loading everything at start was the first idea, and was dropped without being built: 480 nodes would scan 480 million rows
at once, whether or not they had traffic, and a restart of the tier is just when the store has least to spare. So each miss
brings the next rows of the catalog with it. That needs no timer and no extra call, an idle node loads nothing, and the
loading slows by itself as misses get rare. 512 rows is cheaper in total, but packs the scanning of every node into the
first 15 s after a restart, the very window in which goodput has to recover. 128 spreads it over about 45 s.

A million map entries with string keys would not fit a heap of 128 MiB. The table keeps 88 bits of a salted digest and 40
bits of price in one array of longs.

## One scan for all nodes

That experiment has one node. With 120, the store scans 120 million rows, and under C1 and a full machine a row cost about 3 us, not
1.4: some 350 CPU-seconds, in the same minute in which every JVM is compiling. A model with 96 pricing nodes showed it:

| Catalog | Pricing cores | Good of 60,000/s after the warm-up |
|---|--:|--:|
| 1,000,000 products, each node scanning 1,000 rows a miss | 5.0 for a minute | 21,000-34,000 |
| 20,000 products | 2.6 | all |
| 1,000,000 products, borrowed (and other changes) | 5.4 for 10 s, then 3.0 | all |

Now a node that misses also asks one other pricing node, the same for all, for its table of that shard. That one scans the shard once, and
hands out slots as they are, so nothing is parsed or hashed again. It takes a salt that the whole cluster shares, made from the link secret. Borrowed
prices obey the rule for reads below, and confirm nothing. If the lender is away, misses fill the copy as before.

Routing baskets by merchant would have cut each copy to a tenth without any lending. It was not built: it adds a second shuffle to every checkout,
and makes a hot merchant a hot lane.

## Keeping it right

Three rules each close a race. Taking any one of them out makes a test in `CatalogTest` fail.

- A copy's age counts from when its poll was **sent**. An answer can wait in a frozen node's socket for any time.
- A read that the feed has overtaken is used for its waiters and not kept. The feed may already have passed a change to
  that product, and the old price would then stay for ever. The seeded property test, with a tenth of all messages held
  up, did not notice when this rule was removed; it took a test that stages the race.
- A checkout's deadline is cut to 30 s after its prices were confirmed. Otherwise a price that was 20 s old could wait
  15 s in a frozen ledger and still be charged.

Requests never join a query that is already in flight, since it may predate a price that the merchant has just been told is
usable. They share the next one: 500 simultaneous requests for one product make at most two queries.

## Polling

480 nodes polling 40 shards every 700 ms is 27,000 calls a second. A node therefore polls only shards that it has read
from, and one whose prices nobody has asked for only every 5 s or so. A request that finds the copy over a second old reads
through, so a change is still seen within a second. Only nodes at work poll, which on one machine is 40 ([shifts.md](shifts.md)).
Holding polls open at the store would remove them, but a call that is meant to stay unanswered looks like a stall to
overload control. Spreading prices through the ledgers' relay would make quotes depend on the ledger.

On an otherwise idle `small` cluster, over 12 price changes, the last quote at the old price was sent 116 to 681 ms after
the change was acknowledged.

To run the experiment, build with `mvn -pl platform/tier-tests -am test-compile` and start `dev.tallowpay.tiers.ColdCopyExperiment`
on that module's test class path. It takes about 20 s.
