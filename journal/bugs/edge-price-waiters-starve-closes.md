# Checkouts that wait for a price keep keys in doubt open

**Found by** a model-run outside test, trying to break [the pacing of those waiters](edge-price-waiters-pass-the-bound.md). The code before it does the same.

**How it showed.** Beside 200 checkouts a second, 500 with a deadline of 30 s waited for a price through a 4 s stall. 17 or 18 of 20 keys in doubt closed after more than 15 s, some after over 28.

**Cause**, from the code. To the gateway the waiters are overdue calls, which might all land at once. `Pacer.earn` takes those off the spare of all shards, so nothing is left for closes until they have gone.

**Fix.** They now [wait at the gateway](shop-late-refusal-of-limited-checkout.md), behind closes. In [the script](../../harness/finds/edge-price-waiters-starve-closes/run), all 20 keys closed within 1.8 s.
