# By the manual, held card orders shipped unpaid

**Found by** a model-run outside test of a marketplace's week.

**How it showed.** One teapot with a hold was funded, shipped and expired three times, and no card was refunded.

**Cause.** The manual and the example took a `funding` for a sale, and only a `refund` for money coming back.

**Fix.** Both go by the order's state: only `paid` ships, and the card pays what the seller keeps or holds. See [the design](../marketplace-cards.md).

**Test.** `clients/js/test/cluster/cards.ts`, with a hold that lasts, a partial capture, a void and an expiry.

**Cost.** A read of the order for each event.
