# Light traffic stayed with a failing peer

**Found by:** A model-run outside test of the core, which cut one of two ledgers off from a group.

**How it showed:** At one request a second, every checkout or every close failed for all 25 s.

## Cause

A failure's score fades within a second, so it was gone by the next call.

## Fix

A peer also misses one turn for each failure in a row, up to 8, unless its neighbour costs more. In heavy traffic those turns pass in moments.
A slower fade was not tried: it would delay the return of heavy traffic, and `SharedOutage` would erase the score at the neighbour's first answer.

In the same case, 18 of 22 checkouts passed, no two failed in a row, and the close passed at its second attempt.

**Test:** `PeerScoreTest.lightTrafficLeavesAPeerThatFailsAndReturnsWhenItHeals`.

**Cost:** A peer that has healed misses up to 8 calls of each route. While it fails, one call in 9 of a quiet route still tries it.
