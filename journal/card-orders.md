# Card orders

## The problem

A shop that charges the card first and then checks out reverses every loser's charge: 911 of them for 100 sales in one drop. So the order must take its units first, and be paid later by the operator.

That payment concerns two shards. The order is on the merchant's, where its expiry and its void are decided. The key is on the operator's, where it is replayed, looked up and closed, and those calls name no order.
Both must say the same, for good.

## Options

| Option | Verdict |
|---|---|
| Debit the operator under its key, and send the money back if the order has expired, as [first designed](flat-store.md) | The key says `applied` for an order that was never funded. A client that closes its key after a timeout would keep the card's money. |
| Decide on the merchant's shard alone | A close on the operator's shard says `not_applied`, and the order is funded all the same. |
| Claim the order, then pay, as stock is reserved | Right, but an order cannot expire or be voided while it is claimed. Claims need fences, a sweep, and an end after a loss, and the answer must wait for the credit. |
| **Refer the key** | Chosen. |

The operator's shard settles the key with one fact: which merchant decides it. That merchant's shard then takes an ordinary write, under a key that no caller can spell, and funds the order or declines, in the step in which it might expire.
A replay, a look-up or a close finds the referral, and goes on to the merchant. So "exactly once" is the rule that every key has, used twice, and nothing is left to clean up if a ledger dies in between.

The price:

- A funding is a read and two commits, since an order's id names only its shopper.
- The operator is debited by a notice, which cannot be declined. So the referral [pledges the amount](bugs/links-fundings-pass-the-floor.md).
- Once referred, a key belongs to that request, so an attempt that then fails [is `unknown`](bugs/links-refused-funding-binds-key.md). It can still be closed.

## Three sides

The merchant's entry is the decision. The shopper gets the same with no money in it, so that its copy of the order has the state. The funder gets one for each movement, with the order's id, because it must charge or refund a card for each. Fees are [netted](commission.md), and these are not.

An unfunded order is a hold with no money, which expires with its offer. So the queue of holds, their moves, the reprieve and the search for lost holds all apply to it unchanged.
A hold of a card order begins when it is funded. Counted from the sale, one of 600 s would be over before a card that took 700 s had paid.

## A card that is quicker than settlement

The order reaches its merchant's shard up to 200 ms after the shopper has its answer, and a card can be authorised in less. The ledger then carries that stream itself, and tries again up to three times.
Afterwards it carries the shopper's and the funder's entries, for at most 50 ms, so that the page which follows a payment shows it.

## What a loss does

A funding that its merchant's shard has lost is like a lost capture: the order is unfunded again, and expires unless it is funded again. The funder's first debit stays, and is booked to the losses.
`RecountTest` has both outcomes: the shopper's copy follows the merchant's, the unit returns or stays sold, and only that debit lacks another side. If the sale was lost too, an order that its funding had ended stays away, and only the shopper has it.
Bringing it back from the shopper's copy would race the first tick after `accept-loss`, which expires the order. Stopping all expiry until the search has ended would cure both that and the lost capture, and is not built.

## Checks

- `ModelTest` and `MoveSimulationTest` hold the store to the model, with offers and fundings among their requests.
- `MarketConservationTest` races fundings, voids, closes and expiries through the tiers while messages vanish and parties move. The closed keys must explain every balance and unit.
- The new requests led `BadRequestTest` to an older fault: a notice with an unknown kind of entry was posted, and its segment could never be sealed. The leader's check keeps such a notice out of the log, and now the state machine refuses it too.
