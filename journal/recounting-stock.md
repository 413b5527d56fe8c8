# Limited stock after an accepted loss

## The problem

Stock is on the merchant's group, and a payment on the shopper's. When the merchant's group goes back to a copy, units return to the shelf although their payments stand.
A test showed it for a sale that still waited in an outbox. Reading found three more ways:

- The sale was delivered and acknowledged in what is lost, so no outbox has it. This is the usual case, and the manual stated it as a fact of life.
- The reservation is lost, and its payment has yet to be made.
- The copy holds the unit for another order, which the lost history voided before it sold the unit. The sale finds an empty shelf, and the hold then ends a second time.

A reservation that was open in the copy, and whose sale was lost, also stayed open for ever, since its fence finds it paid.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse reservations until the outboxes have drained | It cures only the case that the test showed. |
| Take limited products off sale until their merchants set the stock | Safe, and the least code. But each merchant is down until it notices, and cannot see the lost orders either. |
| Keep acknowledged sales in the outbox, or count units on the shoppers' groups | Every sale pays for it. The first covers only a fixed time, and the second is lost with a removed group. |
| Deliver the lost credits again from the shoppers' histories | The lost history may have paid them out, under keys that are open again. The merchant could be paid twice. |
| **Recount from the shoppers' histories** | |

## The recount

1. The acceptance marks each limited product as in doubt, in the same step. So does the copy of a slot from its last holder. The mark is in the product's row, so it moves with its slot, and no reservation passes it.
2. Every group fences all reservations made so far, since the lost ones cannot be named. No further payment for these products can now be made.
3. On a cut, each group lists its payments and credits for these products, since each stock was last set. The command matches them by their reservations. If the cut has such a sale in transit, it is taken again.
4. One command ends the product's reservations, takes off the units of payments without a credit, and clears the mark. The row remembers what earlier recounts took. Units that are not there are owed, and the next that come pay for them.

The count needs no knowledge of when the copy was made. The group cannot tell that, since it has logged entries after it.

## Wrong guesses

- One sum for each product, of units paid less units credited. It was built first. But a credit whose payment another loss took then hides a lost sale. Lists take 16 bytes for each side of a sale, and are matched in passes, so memory stays bounded.
- Marking at every `accept-loss`. The command also ends a wait for witnesses, when other groups may be down and no recount can run. That is now a separate case, which a group refuses once it knows of a loss.
- That nothing shows a lost void. The shopper's history does. A model-run outside test found a stock of 0 of 10 after one card order that was never funded, and the command called those units paid for.
  The shopper's void or expiry now cancels its payment's lines. An end has no lines, so the history is read a second time if there is any, and once more for each further million for each GiB of heap.

## Cost

A checkout with a reservation makes two more comparisons. `accept-loss` takes one more cut, or three if any product is in doubt. The count reads all history since the earliest of those stocks was set, archived or not. That was not timed on a large store.
The fence also stops other merchants' checkouts that are between their two steps, which get 503 once.

## What no recount can do

It has only what survives. A lost change of stock, and a sale whose payment was lost too, leave the cluster in the same state as if they had never been made. They are among the writes that the operator gives up.
Where it cannot tell, it sells too little: a lost sale stays off the shelf if the lost history voided it and the shopper was never told. It then comes back as a hold, whose end returns the units.
A group that is founded after the fence lacks it. A payment would have to outlast that founding and a move, and its deadline is at most 30 s.

`RecountTest` has each case on two state machines, and `StrandedSlotsTest` the command on real processes.
