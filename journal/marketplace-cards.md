# Who finishes a card payment

## The problem

A model-run outside test found seven ways in which the marketplace's example and manual lost money. Four needed no fault. They had three causes: the page drove the payment, the server kept no record, and both added up events in place of reading the order.

## The design

- **The server does all that follows Pay.** It stores the purchase, and one function, `Cards.settle`, takes it from wherever it is to its end. A failure, a restart and an event of the feed all just run that function again.
- **The card comes before the stock.** The signed offer never leaves the server.
- **The order's state is the only input to refunds.** The card pays `total` while the order is held, and `captured - refunded` afterwards. That one rule covers partial captures, voids, expiries, fees, several refunds and repeated events.

## Options that lost

These were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| Keep the order first, and limit quantities and unfunded orders | Guests are free, and one unit is the whole stock of a teapot. |
| Keep the order first, with offers of a few seconds | A guest takes the next offer, and an honest payment fails in a 4 s stall. |
| Authorise, and then give the page the offer | A guest who never reports its order locks the units for nothing. The server cannot tell an order's offer from the feed. |
| Capture the card only when the seller captures | A hold can last 30 days, and the processor's authorisation may not. The operator's account has paid by then. |
| Refund from the operator's own events | The sums are right, but each must be applied exactly once, and after a loss they come again under new numbers. |

## What it costs

A shopper who loses the race for the last unit sees an authorisation that is released. An order that the server gives up in doubt keeps its units for up to five minutes. If a processor refuses a capture for good, the order is funded and never ships, and the server logs it at each retry.
