# The Java client hid that a top-up's credit was lost

**Found by** a model-run outside test of the clients and adapters.

**How it showed.** After `accept-loss`, a replay was plain `APPLIED`, while the shopper had nothing. `out_of_stock` did not name its product either.

**Cause.** The client's records lacked `credit_lost` and `sku`, and unknown members are ignored.

**Fix.** `TopUp.creditLost()` and `Problem.sku()`. The earlier constructors remain.

**Test.** `ProblemTest`.

**Cost.** A record pattern over either type needs one more component.
