# Outside checks of the flat store

A model-run outside test, by a model that wrote none of the code. **It found no loss and no wrong answer.** No replica was disputed or outvoted.

## Method

The real programs ran in three network namespaces, with TLS and a folder as the archive. The recorded load and its checker were those of [the checks of 0.5.1](outside-checks-0.5.1.md), which hold every answer against [the promises](promise-list.md).
That load ran at 50 to 150 new requests a second, with holds, refunds, stock, payouts and replays. Four shoppers in ten now had padded names, of up to 128 bytes.

A second load kept an exact model, with one write at a time for each owner:

- **Carts and catalogs:** adding, setting, removing and `clear_cart`, up to both limits of a cart, with long and non-ASCII names. Products were put, removed and listed.
- **A crowd** of shoppers, most with names of 128 bytes. Some spent exactly their balance, or one unit more. 1,200 names were chosen to crowd one end of the cells' index, so that most should get no cell.
- **Baskets of 13 KB,** to force seals and merges and to cut the log, so that an emptied replica needs a snapshot.
- **Replays** of earlier keys throughout, and so just after each start.

All of it shared four cores, **so nothing here judges time or recovery.** Each run was made once.

The checker caught all 18 errors that were planted in the second run's record, after two plants were mended. One crashed on an attempt without an answer. The other, for `complete_through`, was missed until it took a busy owner's page, which has later events.
The false 402 picks a shopper who could always afford the order. A late end of a hold is allowed if its merchant was turned away in the five minutes before. The exact model has no plants.

## Runs

| Commit | Faults | Recorded writes applied | Exact model | Result |
|---|---|--:|---|---|
| 309f02a3 to 418ccbab | An upgrade host by host. A new replica emptied under an old leader, old ones three times under new leaders, and leaders killed during and after | 33,254 | 41,000 large baskets, 7,000 cart edits | Held. Each emptied replica installed a snapshot. Scans agreed twice among old and new replicas, and again afterwards. |
| 5a1386c7, heaps of 96 MiB | Leaders, followers, all replicas and all nodes killed; an empty disk; a growth from one group to two with four rounds of kills | 41,293 | 2.0 million checkouts by 1.8 million shoppers, over five times what one group's cells hold; 50,000 replays; 98,000 balances | Held. The backup and the archive each restored on 418ccbab. |
| 117281e9, heaps of 96 MiB | Leaders, ledgers and all replicas killed; a paused leader; a host cut off; a whole group put back, and then its newest data; a growth to three groups with kills | 36,252 | 189,000 checkouts, 7,000 replays | Held. The group that had gone back answered 503 `history_lost`, and gave no stale read. The backup restored. |
| 309f02a3 to d4b4e8eb, heaps of 128 MiB | An upgrade host by host, with two new replicas emptied under old leaders and an old one under a new leader; then leaders and all replicas killed | 42,765 | 328,000 checkouts, 11,000 replays, and 36,000 large baskets before the upgrade | Held. Each emptied replica installed a snapshot. Scans agreed among old and new replicas, and again at the end. The backup restored. |

The books balanced after each run and restore. A restore was compared by the events of 79 owners and the balances of 5,000.

In the second run, the new group had filters of over 1 MiB when all replicas were killed, which is the size from which they are loaded late. The first group's scans had not been compared again when that run ended, about 80 s after its last kill.

Two earlier attempts were given up for faults of the test itself: carts of products that did not exist, and a misnamed step. In one, a load without `Began-Ms` could not rise from about 10 large baskets a second, on 309f02a3 and during the upgrade. It reached 1,000 once dated requests came. That looks like a ceiling on undated requests, and was not examined then. A later run of that shape was held at its earlier 60 a second for 30 s, and then rose to 3,200. The log named the usual ceiling after a silence.

## What reading suggested

The changes to `rows/`, `Flusher`, `Feed`, `LeaderSearch` and the runs' filters were read, and showed no fault. The likeliest ways to break them were put into the loads above: an account without a cell, eviction while the cache is being filled after a start, a name that spans three cells, and a search before its filter is loaded.

`AddressIndex.replace` reads `cells` before its `search`, which can now replace that array. It is right only because its one caller has just searched.

## Not tested

Power cuts, full disks, wrong clocks, S3, balances beyond 64 bits, the expiry of keys after a day, `accept-loss`, removing groups, and the verdicts on sick machines.
