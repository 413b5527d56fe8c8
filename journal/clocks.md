# Offers, revocations and wrong clocks

**The problem.** An offer was dated by a gateway's clock, and judged by a shard's time. That time never goes back and spreads from shard to shard, so three seconds of a wrong clock declined every offer for two hours, and a slow gateway made offers that had expired.

| Option | Verdict |
|---|---|
| Date offers by the shard's time | They then last twice as long while that is ahead, and it does nothing for revocations, which meet an issuer's clock. |
| Let the time go back | Cuts, feeds and reservations' ids rest on its order. |
| Count in log time | It stands still while a group is down, and means nothing after a move. |
| **Log the clock beside the time** | One number, which is 0 and takes no byte unless the time is ahead. |

- Offers and revocations go by that clock. A gateway hears each shard's with the revocations, and dates an offer by its shopper's. So the two ends of an offer are one clock's.
- **Wrong guess:** that the same would do for tokens. A token's date meets an outside clock, and a model-run check showed one slow shard answering 201 to revocations that ended nothing. So a revocation is dated by the median of all shards, with the gateway to break a tie, unless the gateway and the operator's own token both show that to be behind. A token is ahead only if the gateway and its shard agree.
- An unfunded order expires as a hold does, by its merchant's time. Its end is moved by as much as the shopper's shard is ahead.
- A replica takes a step only after 10.5 s. So a short one ends no hold and misdates nothing, and a true one is in force within 15 s. A steady clock that leaps while the wall clock goes on is no step.
- Until then a step forward may as well be the end of a pause that the steady clocks left out. So the leader logs nothing that the difference would decide for good: no revocation, and no offer that ends within the step. They get 503.
- The group's clock is what a majority of all voters have reached. The median of those that had been heard let two wrong clocks of five win at a start.

## What cannot be had

A group that starts with most clocks an hour ahead sees just what one sees that was down for an hour. A hold must end in the second case, so it ends in the first. A step that lasts is likewise the same as a correction.
The time that results also spreads to the other shards, and ends their holds. Giving holds each shard's own clock would confine that, and was not tried.

A token's `exp` is still judged by its gateway's clock, and its `iat` is its issuer's word.
