# The example showed 14.80, and charged 90.80

**Found by** a model-run outside test of a marketplace's week.

**How it showed.** A card was declined for a teapot. The guest gave up on it, reviewed some tea, and paid for both.

**Cause.** The page charged every unfunded order, and showed only the new offers.

**Fix.** A payment names the offers that were shown, and a declined card places no order. See [the design](../marketplace-cards.md).

**Test.** `marketplace.test.ts`, in Chromium.

**Cost.** After a declined card, the shopper reviews the cart again.
