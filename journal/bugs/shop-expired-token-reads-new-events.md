# An expired token was sent later events

**Found by** a model-run outside test of a shop.

**How it showed.** A poll with `wait_ms=30000` delivered a sale that was made 15 s after its token's `exp`. A read that waited out a stall could do the same.

**Cause.** A token was judged once, on arrival, and the verdict did not say how long it held.

**Fix.** A valid verdict carries the `exp`, from the cluster's verifier, a provider's and the cache alike. A poll's wait ends then. When any read's answer is ready, the gateway looks at the clock again, and sends 401 `expired_token` in its place if the token is over.

**Writes** that came in time still run, and are told their own result. Whoever holds the token could have made them at that moment anyway. Dropping them from the queue would lose one waiting checkout in twenty, with tokens of five minutes and waits of 15 s.
Only the removal of a cart's line shows more, namely the rest of the cart. It gets the 401 with `Outcome: unknown`.

**Test.** `TokenExpiryTest`, and `SignInTest.aTokenThatExpiresWhileItsReadWaitsIsShownNothing`.

**Cost.** A read of the clock for each read, and none for a checkout. A program that polls now sees a 401 at the end of each token's life.
