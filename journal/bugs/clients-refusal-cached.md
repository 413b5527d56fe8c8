# A cache kept a refusal

**Found.** A model-run outside test put a cache before a handler that set `Cache-Control` and then met a stall of 2 s. Other shoppers got that refusal long after.

**Cause.** The refusal kept all of the handler's headers.

**Fix.** It sets `no-store`, also in `Surrogate-Control` and `CDN-Cache-Control` and their like. Resetting the response was rejected, since it would drop CORS
headers and cookies.

**Test.** `GuardFilterTest.aRefusalIsNotCachedAsTheAnswerWouldHaveBeen`. Seen to fail on the old code.

**Cost.** None.
