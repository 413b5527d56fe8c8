# Outside checks of 0.6.0

A model-run outside test of about 80 minutes, by a model that wrote none of the code. **It found no lost write and no wrong charge, and three other faults:** two are fixed, and one is now in the manual.
**The audit and the demo failed on time limits,** on cores that they shared with a full CI run, at a lower priority. That neither shows a regression nor rules one out.

## Finds

| Find | How it showed | Fate |
|---|---|---|
| A recount kept the units of voided and expired orders off the shelf | After `accept-loss`, a card order that was never funded left a stock of 0 of 10. Made before the copy, it left 10. | Fixed in e11a8df6. The script then left 10, and every stock fitted under load. |
| A sale that was paid once can come in the feed under a second `id` | 46 of 4,025 orders after `accept-loss`, and 4 of 1,255 over two restores. The cursor gets its 400 first, but a reader who drops repeats by `id` ships twice. | Not changed. [The manual](../docs/feed.md#after-a-loss) now says to match by order and type. |
| A replica that restarted while a cold start waited for the archive forgot that wait | A capture that was sent every second got 409 `hold_ended`. Without the restarts it got 201. | Fixed in abf675aa. The script then got 201, and 54 of 54 holds were kept under load. A restart after the archive is back is a stated limit. |

## Method

The real programs ran as separate processes, on three hosts in network namespaces, with TLS. The last runs' nodes had only the first compiler, to save CPU. Each run was made once.
One load is that of [0.5.1](outside-checks-0.5.1.md). Its false 402 is now planted on a rare shopper, since a busy one may truly be short.
The other is new: offers, fees, card orders, holds, refunds, revocations and five readers of the feed, which go on through losses. At the end it tries old cursors again, most from near a loss.
Its checker works out each party's events from the manual. Orders that lived through a loss are held only to what the manual says is left, and in the runs with losses that is most of them.

## Runs

| Commit | What | Result |
|---|---|---|
| 3013d03d | An S3 archive (SeaweedFS); kills, pauses, a cut, an emptied replica, a power cut of all disks, a growth under faults, an outage of the archive, all nodes killed | 28,011 writes held, and all 36 planted errors were caught. See the note below. |
| 3013d03d | A cold start without the archive, a leap of two hours, a loss beyond the archive, a growth, a restore with clocks two minutes back, a growth | Held, with 58 true 400s for 1,430 events that were read and then lost. All 18 plants were caught. |
| a4bb3a40 | One group's clocks 30 s back, a growth, its giver rolled back with all clocks 90 s back, a second loss, a group's removal | Held, with 37 true and 3 needless 400s. All 17 plants were caught. |
| b42f4ce2 to 3013d03d | The feed's old cursors through an upgrade and a loss | Held, with 69,019 events read. |
| bc56b39e to 3013d03d | A rolling upgrade under load, with kills and a cut; its backup and its archive restored | 23,883 writes held. The restores had all 956 and 1,311 compared events, and balanced books. |
| 3013d03d | Two programs of bc56b39e's client and library: on the old jars, and recompiled; one also as old classes on the new jars | All ran. Its gRPC and Spring examples compile. |
| 3013d03d | The release archive, as `nobody`, without the checkout | The first checkout and the marketplace's page ran as written. |
| 3013d03d | The whole audit, at 600 requests a second, beside CI | **Failed.** 38 checks held, among them all of money and keys. Recovery and the refusals' p99 each broke in 5 of 17 rounds, all of which restart nodes. 11 of 4,753 closes took up to 17.7 s, and a graceful restart lost 27 of 5,853 attempts. |
| 1a91234a | Six of the audit's rounds, on eight cores of its own | Passed, with `kill-all`, `power-loss` and `lost-disks`, which failed above. |
| 3013d03d | The demo from a fresh clone, beside CI and the audit | **Exit 1:** recovery was not seen. The other four promises held, and 100.0% of the checkouts finished. |
| f0f05ff1 | A loss without an archive; with S3, a cold start and restores of a backup and of the archive | The first two finds. All else held. |
| 1a91234a | The first two runs above | The second showed the third find. The first was so overloaded that its final read did not end, and it has no verdict. |

The first run's checker at first flagged 98 holds that outlived their time. All were open during the archive's outage, for which the manual gives five more minutes. The checker now knows that rule, and judged the same record again.

## [The promises](promise-list.md)

"Held" means in these runs, and often for only a part of the promise.

| Verdict | Promises |
|---|---|
| Held | B1 to B5, M1 to M4, M6 to M11, M13 to M15, M17, K1, K2, K6, K7, K9, F1 to F5, F7, F9, E2 to E5, S1, S5, S7, S16, A1, A2, A5, I1, I11, I12, P6, P10, R1, R4, R6, R8 to R11 |
| Held as now worded | E1: an order can have a second `id` after a loss. E5 has two [known issues](../docs/known-issues.md) that were not tried. |
| Broken beside CI, and held on quiet cores at 1a91234a | B6, B7, the 15 s of M5 |
| Broken beside CI, and not run on quiet cores | The demo of P3, and the graceful stop of P2 |
| Not tested | All others, such as B8 to B11, the library's guards under faults, the JavaScript client, `since`, `limits`, `drain`, five replicas, and an interrupted restore |
