# Holds while the archive is down

## The problem

A capture fetched its sale from the archive, and an expiry needs nothing. So [an outage turned payments into refunds](bugs/record-archive-outage-expires-holds.md).

## What else needs the archive

| | Finding |
|---|---|
| Capture, void | The open hold's row has all that they need. Fixed. |
| A new key that passes a filter by chance | It ends at the local index, which has the key's 64-bit hash. No change. |
| A refund of an archived sale | It needs that sale. No timer runs against it. No change. |
| Reading an archived order, or old events | They need the archive, and a merchant may need them to know what to capture. The hold's timer ran. Fixed. |
| A cold start | The group takes no key until it has read the archive, and then expired all that had fallen due. Fixed. |
| The reservation of an archived key's replay | Only that key's record shows that it did not pay with these units. They stay reserved, and no money moves. It remains a known issue. |

## Leaving the sale out

The leader searches history before a command enters the log, and cannot see the applying thread's rows. It now looks at the hold's row as last flushed, and only when the search would go to the archive.
That look can be stale. If the hold has ended since, the entry that ended it is recent, and format 6 answers `hold_ended` from that. Format 5 answers 503 until the next flush.

Trying the archive first and going on without it would have cost each capture 300 ms of an outage. Deciding by the index alone would have settled one key in a million wrongly, since it has 40 bits for an order.

## The timer

These were weighed on paper.

| Option | Why not |
|---|---|
| Keep the sales of open holds on the disks | One hold of 30 days keeps its segment, so nearly all history would stay |
| No hold expires while the archive is down | Shoppers would wait for their money because of merchants who never noticed the outage |
| Put off every hold after a gap in the log | A hold that ran out while the cluster was stopped could be captured |
| **Put off the holds of those who were turned away** | |

A leader that refuses a merchant for want of the archive logs a **reprieve**, at most once a second. That merchant's holds, as far as they had been sold by then, last five more minutes. A group that has waited for the archive at its start does so for all, before its first write.
A merchant gains nothing by provoking this, since it could capture instead. One who stops asking for five minutes loses the reprieve: to keep it until the archive is back, a new leader would have to learn which reads had failed.

## Only an outage counts

At first any request counted that ended while it waited for the archive: after 300 or 800 ms, at its deadline, at an election, or when its leader woke from a pause. On starved cores a hold of 3 s so [lasted 391 s](outside-checks-0.5.1.md) with the archive up.
But a read that has begun goes on, and the next attempt finds its block. So `ArchiveWaits` judges by what becomes of the read.

| The read | The merchant |
|---|---|
| Fails, even after the refusal | Gets its reprieve at once |
| Is answered within 2 s, counted in the replica's ticks | Gets none |
| Is not, or never began while no other was answered promptly | Gets it after those 2 s. Others then get it at their refusal, until the archive answers. |

A hold can so run out in the first 2 s in which an archive hangs, as it can during an election. To close that gap the leader would have to hold back expiry until it knows, which needs a new command. [Format 8 has one](bugs/holds-lost-at-an-outages-edges.md).
`ArchiveSilenceTest` has the four causes, and failed for each.

## The wait of the last leader

`HoldsWithoutArchiveTest` failed once in a full run: a capture after a cold start got 409. With the hold due 0.7 s earlier, it failed one run of four.
A leader that cannot read the archive hands over, so the one that ends the wait may have known of it for only milliseconds, and it logged that as the group's wait. Holds that had fallen due under earlier leaders got no reprieve.
The test shows it only if its jump in time shares an entry with the reprieve, which idle ledgers' rarer pulls have probably made likelier. Counting the wait from the replica's start was not enough: a model-run outside test killed one replica during the wait, and lost 2 of 2 holds when it led.
No replica knows when the wait began, so the reprieve now covers every open hold (`KeptOutTest`). The price is that a hold which ran out while the cluster was stopped lasts five more minutes, if the start then waited for the archive.
