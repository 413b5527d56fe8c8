# A rolled-back group answered before its witness was heard

**Found:** It was a listed limit. A model-run outside test showed it, with two old disks and the other group paused.

**How it showed:** A paid key was `open`, and closed as `not_applied`. Another was paid twice.

## Cause

No answer waited for the [comparison](../lost-history.md), and look-ups ignored even a known loss.

## Fix

A disk can be exchanged only while its replica is down, one old disk is made up for, and a replica that starts inquires of the others before it votes. So a new leader knows whether two have started since the history was last seen whole (`Restarts`).
If so, it answers only for settled keys until it has compared with every group in the map (`Probation`). It turns writes into reads for that, so the log's rules are unchanged. Under a known loss, a look-up of an unsettled key is `history_lost`.

Waiting after every election was rejected: a failover would then depend on every other group.

That left a leader that is frozen while the other two elect, write and are both rolled back. It now [has to stand again](record-K1-only-group-rolled-back.md).

The script that showed the bug required the lost writes' answers, and could not take a refusal. It now takes a refusal only where the writes are gone.

**Test:** `RolledBackShardTest`, `RestartsTest`. The former requires that no write is taken before the comparison; that those taken after a mistaken `accept-loss` settle exactly once; and that `books` exits 1 until the loss is booked.

**Cost:** After two or three of its replicas restart, a group takes no new keys until a ledger and every other group are up. `accept-loss` ends that wait.
