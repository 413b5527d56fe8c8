# Storing losses

## The problem

`accept-loss` changed a group's links and left no other trace. So everything that a loss meant had to be inferred later, and model-run outside tests found each inference wrong somewhere: a hold ended twice, a funder stayed debited for an order that expired, an operator got 404 for a paid order, and the feed gave a sale a second id.

## The record

Each slot has a `LossRecord`. It is a row, so a move, a kept copy, a backup and the digests take it along with no code of their own.

| Option | Verdict |
|---|---|
| A list of forks in the group's record | A removal that the loss has held up goes on at once, and the list would stay behind. |
| A mark on each hold, as products have | A million rows in one log entry, and none for the sale that comes back later. |
| **A row for each slot** | Chosen. An acceptance writes at most 4,096, and a start reads as many. |

It has times, and rests on no clock. A group accepts a loss only after it has compared its history with every other, and each comparison carries the other's time. So the acceptance is later than anything that survives of the lost history. The group's time then moves on by a millisecond, which separates what survived from what follows.

## Orders

Holds that were sold by then stand still until `accept-loss` has compared all parties. Each party then gets the steps that another has (`OrderRepair`).

| Option | Verdict |
|---|---|
| The shopper ignores a second end | Its delivery would need sealed history, and the merchant would still disagree. |
| Close the hold without an entry | The merchant's copy stays `held`, and a lost capture pays nobody. |
| **Give the merchant the very step** | Chosen. It keeps its time and version. |

**The key must come back too.** Our first design restored a funding without it. Its replay would then have been declined as `hold_ended`, and the shop would have released the card of a paid order. So the shopper's and the funder's entries now carry the merchant's key, inside the status since blocks have no room for another field. That adds the key, about 50 to 80 bytes, to each of them.

Payments are not restored, since a shopper's lost top-up could leave it overdrawn. Nor are the credits of refunds, whose replay has told the merchant to make up for them. A shopper that has lost a payment gets a row with the merchant's name, which is all that an operator's read needs.

Finding those needs all orders, and listing them all would be quadratic in the command's passes. So plain sales count only for their second, in 65,536 sums, and a second search lists the seconds that differ. `accept-loss` therefore reads history twice if a plain sale is one-sided. That was not timed on a large store.

A group that has gone back to before the upgrade raises its format just before the acceptance, which a leader otherwise does only once it is trusted.

## Cursors

A strand remembers up to which time it has passed its slots' losses. The slot's holder refuses it in two cases that no log's stamps can show: the slot was replaced by a copy that ends before what the reader has had, or the strand's group is gone and had a loss that the witness cannot see.

**Needless 400s stay.** We looked for an exact rule. Only the first of these was built, [later](bugs/feed-refuses-a-surviving-tie.md):

- The index of the last entry that posted an event cures ties only for a reader at the end, in a leader that has not restarted.
- A stored stamp of each arrival breaks the rule by which a track inherits a witness, and so would trade needless 400s for missed ones.
- A sum of the events that were given out cannot follow a cursor that is split into parts.

An exact answer needs the order of events within a millisecond, for which entries have no field.

## Ids

An id now follows from the step: its kind, time, order and status. Old events must keep theirs, and entries have no room for a mark. So a slot's record says when its first event of format 8 was posted. A loss takes that time only together with those events. A checkout pays one look at a set of 4,096 bits.

Leaving the time out would also have given a key that pays again its old id, and a reader would then drop a real payment.

## Checks

`OrderLossSimulationTest` runs paid, held and card orders through four losses of one or two groups, with moves between each acceptance and its reconciliation. It has no limited products, which `RecountTest` covers, and its losers take and give no slots after their copy.

It found that a shopper's copy could still stay `held`, in 3 seeds of 24: a refund of a key's first payment had a higher version than the end of its second hold.
Reading found a worse fault in the new code. A restored entry has both a key and a time in transit, so the replay of its key, once sealed, logged a field that no format allows, and every replica would have ended. The simulations have no format's gate, so `RecountTest` now asks it.
