# The manual captured a card for an order that was never funded

**Found by** a model-run outside test of a marketplace's week.

**How it showed.** A funding in doubt was closed. The close had `Outcome: applied`, for which the table said to capture.

**Cause.** The page did not say that a key's fate is the close's `state`.

**Fix.** It says so beside the table, and runs such a close.

**Test.** `FirstCheckoutTest` runs the page, and `clients/js/test/cluster/cards.ts` an order that ends before its funding.

**Cost.** None.
