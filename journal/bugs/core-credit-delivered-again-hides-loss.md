# A credit that arrives again hides a loss from a cursor

**Found by** a model-run check of [the cursors' digests](core-lost-history-breaks-cursors.md), and then shown on real processes.

**How it shows.** A credit is in transit when the store's disks are copied. The merchant gets a sale from its own group as event 2, then that credit as event 3, and reads to there. The disks go back, and the loss is accepted.
A new sale becomes event 2, and the credit arrives again as event 3. The old cursor gets an empty 200 with a `complete_through` past the new sale, so the reader never sees it.

It showed in 2 of 2 runs with the shoppers' group paused at the acceptance. Without the pause the credit came before the new sale, and the cursor got 400, in 2 of 2. A restore should allow the same, and was not run.

**Cause.** The digest covers only the cursor's event, and a credit has the time of its payment, however often it arrives. Other events get a new time.

**Tried.** A digest of the cursor's event and the one before it. The script then got its 400. With two credits in transit it missed the sale as before, and so it would for any fixed number.

**Why no digest mends it in format 5.** Replicas and gateways of that format run beside later ones. They take only a cursor whose digest is that of its one event, and answer any other with 400.
So every build must give the same cursor for event 3 in both histories. One reader who sends it must get 400 and the other must not, and the store sees the same request from both.

| Rejected on paper | Why |
|---|---|
| Take no new key after a loss until the credits in transit have arrived | Credits from two groups can still change places. And one stopped group would close another. |
| Give a credit a new time after a loss | The two sides of an order would differ, and holds expire by that time. |

**Fix, in format 6.** The receiver's entry gets `transit_ms`, the group's time at its posting less the time of its payment, and the digest covers it. Every event is then named by the time at which its own group posted it, and all that follows a loss is posted later than what was lost.
It costs 2 or 3 bytes for a credit that crosses groups. A running digest of each owner's events would rest on no time at all, but costs 8 bytes for every entry and a place in every account. An event without the field keeps its digest, so stored cursors still work.

**Test.** `CursorAfterLossTest`, with one and three credits in transit, before and after a seal. The script on real processes got its 400, and was then deleted.
