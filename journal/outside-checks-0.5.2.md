# Outside checks of 0.5.2

A model-run outside test, by a model that wrote none of the code. **It found no loss, and one wrong answer, which is fixed.**

## The wrong answer

Refund an order twice, and replay the first refund: its 201 said `"credit_lost": true`, though the shopper had the money. A caller who believes that pays again.
It needed no fault, and showed on 16 of 16 orders at 975e026e. A replay before the second refund was right, and so was one of the second, or of an order in sealed history.
The shopper's shard looked for exactly that refund among recent entries, where only an order's latest can be found. Commit 18b05003 lets a later one stand for it.

By that code, a later refund can pass an earlier one while the shopper's slot moves. The earlier one's 201 could then come before its money. This was not seen.

## Method

The real programs ran as separate processes. The recorded runs had three network namespaces, TLS and a folder as the archive, with the load and the checker of [0.5.1](outside-checks-0.5.1.md).
A second load ran beside it: offers, fees, card orders that race fundings, closes, voids and expiry, refunds, revocations, and five readers of the feed. Its own checker works out each order's events for all three parties from the manual's arithmetic.

Four shared cores carried all of it, often in deep overload. **So nothing here judges time or recovery.** Each run was made once.

## Runs

| Commit | What | Result |
|---|---|---|
| b8cabaf6 to 580f59fa | An upgrade of three shards host by host, under load, with leaders killed before and after the rise to format 7, a ledger killed and a host cut off | The first load's 28,223 writes held, and the books balanced. With two hosts upgraded, old and new replicas had compared their digests to within 800 entries of the end, and none was disputed. |
| b8cabaf6 to 975e026e | The same, and then a shrinking with a kill, a pause and a cut | The books balanced, and no replica was disputed. Its record was lost. |
| 580f59fa | Leaders killed, and a growth with kills, a pause and a cut | The first load's 5,519 writes held, and the books balanced. |
| 975e026e | The longest ids and keys, 100 lines, 16 adjustments and totals near 10^12; all nodes killed; 2, 1, 2 and 3 groups; a restore of the backup and of the archive | Fees were exact. 438 replays, all reads, revocations and every earlier cursor of the feed held, but for the wrong answer above. |
| 975e026e | 24,000 unlike requests of 180 callers in bursts, over HTTP/2 and pipelined HTTP/1.1, among bad, revoked and read-only tokens | Each got its own answer, and every balance was exact. |
| 975e026e | An idle cluster whose replicas were all killed while a fee and an expiry were due | Both came with no request to prompt them. |

While the gateways were still of b8cabaf6, `token --scope read` was refused with the reason.

## What went wrong in the test

In the first three runs the second load's record was spoilt by the test's own code, so **its checker judged none of them.** It first shared a file with the other record, and then dropped rows. The checker now requires every attempt to be in the record.

## Later runs

The second load's record was whole in these, and its checker caught all 17 planted errors on the first. They found no loss and no wrong answer.

| Commit | What | Result |
|---|---|---|
| 580f59fa | Leaders and a ledger killed, an emptied replica, a cut, a paused leader, and a growth with kills, a pause and a cut | Both checkers held, with 4,645 writes of the marketplace, 898 card orders and 30,345 events read from the feed. See the first note below. |
| b8cabaf6 to 4f76ed59 | An upgrade of two shards under both loads, with leaders killed before and after the rise; an emptied replica, a paused leader, and a growth with kills, a pause and a cut | Both checkers held, with 19,061 writes, 863 card orders and 72,443 events read from the feed. See the second note. The books balanced, and no replica was disputed. |
| 4f76ed59 | That run's archive, and a backup from after the rise | Both restored with every compared event (30,017 and 19,650), key and revocation, and a whole feed. |
| 580f59fa | The earlier upgrade's archive, and its backups from before and after the rise | All three restored with every compared event (32,442, 4,358 and 30,467). |
| 4f76ed59 | The run with the longest ids and keys, again | All held, the replays of refunds too. |

Before the rise, offers, revocations and the feed got 404 from old gateways and 503 from new ones. No revoked token was served later than 2 s after its 201.

Three alarms were the test's own:

- It did not read one operator's events, and so missed 32,963 of payouts. That was exactly their sum.
- It read a stock of 140 for 142 while its own replay of a checkout of 2 units was under way. A replay reserves its units for a moment. The restored archive had 142.
- It expected 401 after revocations whose keys had been closed without effect.

Also not tested: the marketplace's checker on a shrinking under load or a killed gateway, and an upgrade from bc56b39e.

## Not tested

S3, wrong clocks, power cuts, lost history with fundings or the feed, a restore that is interrupted, `offers: required`, identity providers, and the client libraries.
