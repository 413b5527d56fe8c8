# Price waiters pass the bound where each pricing node has little traffic

**Found by** a model-run outside test, trying to break [the pacing of those waiters](edge-price-waiters-pass-the-bound.md).

**How it showed.** Five pricing nodes shared 36 checkouts a second, and 500 waited for a price through a stall. The ledger got 1.39 and 1.47 times its organic calls, and 1.50 before the pacing.

**Cause.** A pending queue lets 50 calls a second go once it has had no first attempt for 200 ms. At 3.6 a second, each thinks itself deserted between arrivals.

**Fix.** They now [wait at the gateway](shop-late-refusal-of-limited-checkout.md), whose spare counts the whole fleet's traffic. [The script](../../harness/finds/edge-price-waiters-pass-the-bound-when-spread/run) has 1.19.
