# A price change took the tax and the fee off the example's sale

**Found by** a model-run outside test of a marketplace's week.

**How it showed.** A teapot was sold for 6,000, with the tax and the fee of a price of 1.

**Cause.** The example read the prices, and the offer priced the lines again.

**Fix.** An offer counts only if its own lines come to the sum for which the tax was worked out. The manual says so too.

**Test.** `clients/js/test/cluster/cards.ts` changes the price between the two calls.

**Cost.** None: one unadjusted offer replaces a read of each line.
