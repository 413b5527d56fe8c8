# Outside checks of 0.5.1

A model-run outside test, by a model that wrote none of the code. **It found no loss, and no wrong answer beyond the manual's stated limits.**

## Method

The real programs ran as 21 processes in three network namespaces, with TLS, two store groups and a folder as the archive. An open-loop load recorded every attempt and answer, and a separate checker held the record against [the promises](promise-list.md).
The load had true, false and missing dates, UUIDv7 keys, baskets of up to 100 long lines, and pages of orders in both directions. Five sellers kept limiting, removing or holding a product, and six checkouts followed each 200.

Four shared and very busy cores carried 60 to 130 new requests a second, often in overload. **So nothing here judges time or recovery.** Each run was made once.

The checker is tested by planting errors in a record. It had once missed a false 402, so that plant now picks a shopper who could always afford the order. On the first record below it caught all 18 plants, and a new one for a gap in pages.

## Runs

| Commit | Load | Faults | Applied writes | Result |
|---|---|---|--:|---|
| 3acf2023 | 8 min | Pricing paused while leaders were killed or a host was cut off; a paused leader, a killed ledger, a one-way cut, the archive away, one old disk, all nodes killed | 40,464 | Held, with 199 changes of terms. See late holds below. The archive restored with every compared event. |
| bc56b39e to 3acf2023 | 14 min | An upgrade host by host, with leaders killed during and after it | 67,829 | Held. Every second of the upgrade had good answers. Format 6 came with the last host, no replica was disputed, and old cursors worked. The backup and archive of bc56b39e restored on 98eb8b2c with every compared event. |
| 98eb8b2c | 6 min | Pricing paused and leaders killed; a whole group put back, and then its newest data; the archive away with a leader killed; a group put back at a cold start, and `accept-loss` | 9,437 | Both rollbacks stopped the group, and nothing acknowledged was lost. See both notes below. The archive then restored with every compared event. |
| 6b8c91a6 | 5 min | Pricing paused while leaders were killed or a host was cut off; a backup; one old disk at a cold start; a paused leader; an empty disk; a group put back at a cold start, and `accept-loss` | 13,284 | Held, with 112 changes of terms, but for one old read that is described below. The rollback stopped the group, and nothing acknowledged was lost. |

The books balanced after each run and restore. A restore was compared for 118 owners: all merchants of the main load, the operators and a tenth of the shoppers.

On 98eb8b2c, without load, 60 holds whose sales were only in the archive were captured or voided while it was away. All got 201, and so did their replays. A read of an archived order got 503 meanwhile.

## Two rules that the checker had to learn

Both first showed as broken rules, and both are in the manual.

- **Late holds.** In the first run, 57 holds of 2 or 3 s were captured or voided after `expires`. Each time the merchant had had a 503 or 504 in the five minutes before, and [such a merchant keeps its holds](../docs/archive.md#when-it-fails).
  Some of this came before the archive was taken away, on starved cores, so a slow read seems to be enough. One hold lasted 391 s. Short deadlines and a burst of 300 reads did not bring it about on a healthy cluster.
  The third run ended with 19 such holds still open. Their merchants held nothing in a restore made after the five minutes.
- **Old reads.** A group that has gone back [answers reads from its old data](../docs/store.md#lost-history). There were 68 stale answers in the third run, all during its two rollbacks.
  During the last run's rollback, a merchant's read of a product that the old data lacked got 404 `unknown_product`, which the checker still flags. That is old data too, but a missing order or cursor gets 503 `history_lost`, and that would be the truer answer here.

## Not tested

S3, wrong clocks on nodes, power cuts, growth, `--give-up`, a restore to an earlier time, browsers and the client libraries.
