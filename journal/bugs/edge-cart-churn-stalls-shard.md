# One shopper's removed cart lines stalled its shard

**Found.** A model-run outside test put 20,000 products into one cart and took them out, then sent a burst of removals. Other shoppers' checkouts failed or took over 1 s, for up to 6 s.

**Cause.** Rows left their owner's head at 1 KiB, for good. Outside it each deleted row leaves a tombstone, and every edit scans the cart across all of them, on the apply thread.

**Fix.** An owner's first deletion marks its head, brings its rows back, and raises its limit to 32 KiB, which the fullest cart fits. So a cart leaves at most 100 tombstones in its life.
Only carts delete rows at a caller's wish. 0.4.0 reads such a head, and moves the rows out again at its next put, so the format stays.

**Not used.** Taking back only small carts: a shopper could keep its cart full. A higher limit for all: merchants with many refunds would rewrite a large head with every price.

**Test.** `LongScanTest.rowsThatWereDeletedCostAScanOfAFullCartNothing`, seen to fail on the old code.

**Cost.** An edit of a large cart rewrites all of it, up to 27 KB. A cart that 0.4.0 left with many tombstones is slow to read until its next removal.
