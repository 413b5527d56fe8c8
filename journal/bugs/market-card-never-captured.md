# One reset connection made the example give goods away

**Found by** a model-run outside test of a marketplace's week.

**How it showed.** The order was funded, the call to capture the card failed, and nothing ever repeated it.

**Cause.** Only the shopper's page could retry, and it saw a paid order.

**Fix.** The server stores each purchase, and settles it until that succeeds, also after a crash. See [the design](../marketplace-cards.md). `SmallShop` had the same kind of fault: it closed the key of a confirmed charge, and could not finish a day. It now closes no key, derives them all, and returns what a shopper has not spent.

**Test.** `clients/js/test/cluster/cards.ts` fails seven steps in four ways each, and compares the cards with the operator's events. `SmallShopTest` refuses each write, hides its answer, and crashes after it.

**Cost.** The example needs a table of its own.
