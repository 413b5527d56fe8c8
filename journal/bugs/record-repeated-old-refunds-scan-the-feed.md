# Repeated refunds of old orders wait for a reading of all the merchant's events

**Found** by a model-run outside test, who tried to break [the search for an order's base](ops-paid-again-shares-order-id.md#rows-that-an-older-release-made). That search caused it: the code before it answered within 0.2 s.

**How it showed.** A cluster began under 0.3.0. Under 0.4.0, 60 orders were paid once and refunded whole. After the upgrade and 40,000 more events, the merchant sent the 60 refunds again under new keys, and obeyed the hints.
34 had no final answer in 30 s. With 250,000 events, one such refund took 3 s, and ten took 40 s. No money was wrong. All times here are from a busy machine.

**Cause.** On such a shard, an order that 0.4.0 refunded may hide a payment of format 1, so its 409 waits for `BaseSearch`. That read the whole feed for one order, and ignored the merchant's other orders meanwhile.
Each needed a retry to begin its search and another to be answered, and retries are rationed.

**Partial fix.** Up to 1,024 orders that come during a reading now share the next one. Each is summed only as far as the feed went when its own row was read. The calls still go one at a time, so the guard against a change of history holds as before.
The store and the conditions of a refund are unchanged. In one run of [the script](../../harness/finds/record-repeated-old-refunds-scan-the-feed/run) all 60 had their 409, the slowest after 12.5 s.

**Cost.** A ledger holds the waiting orders in memory. A call that fails drops all of the merchant's searches, and the refunds' next attempts begin them again.

**Test.** `PaidAgainTest.ordersThatWaitTogetherShareASearchAndEachGetsItsOwnSum` failed without the change. Its first bound on the pages forgot that each of two ledgers searches. Real clusters of 0.3.0, and of 0.4.0 upgraded node by node, still refunded exactly what was credited after a loss and second payments.

**Still open.** The script allows 10 s, so it still fails. Each such refund still waits for up to two readings and a rationed retry, and orders that are sent one after another take a reading each.

| Rejected on paper | Why |
|---|---|
| Read only the start of the feed that format 1 left in the owner's head, or skip merchants who have none | A payment of format 1 that was in an outbox at the upgrade is appended after that part, and has no indexed credit either. If it was paid again, a right refund would get a final 409. |
| Decline at once, as before the search | That is the wrong answer which the search ended. |

**Since format 4** the ledger searches nothing. The store indexes each order's entries, converted ones too, and decides a refund in one command (`PaidAgainTest`). The test above went with the search.
