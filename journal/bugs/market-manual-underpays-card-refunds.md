# By the manual, card refunds came out short

**Found by** a model-run outside test of a marketplace's week.

**How it showed.** Of four refunds of 640, the card got 2,432 by the feed's `change`, or 608 if events were matched by order and type.

**Cause.** The feed's events are the seller's, without the fee, and refunds come several times.

**Fix.** An event only names an order to read. The card is refunded down to `captured` less `refunded`. See [the design](../marketplace-cards.md).

**Test.** `clients/js/test/cluster/cards.ts` refunds each order twice, with a fee. `FirstCheckoutTest` checks the page's sum.

**Cost.** A read of the order for each event.
