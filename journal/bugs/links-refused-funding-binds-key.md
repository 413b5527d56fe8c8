# A funding that was `refused` had bound its key

**Found by** a model-run review, and shown by a model-run outside test.

**How it showed.** With the merchant's shard down, a funding got 503 `refused`. Another request under that key then got 422.

**Cause.** The second step's refusal was passed on as the attempt's, although the first had committed the referral.

**Fix.** Whatever fails after the referral is `unknown`: send it again, or close it. A rejection says so with `key_bound`, since a ledger's own "unknown" would count as a stall of the operator's shard.

Undoing the referral was rejected. It is a third commit that can fail too, and races another attempt that is past it.

**Tests.** `CardOrdersTest.aFundingThatHasBoundItsKeyIsNotCalledRefused`, `BrowserResendTest.norIsAnyCallersWriteThatHasBoundItsKey`.
