# Cart edits ignore the hot merchant

**Found by** work on `flash-crowd` ([full-gateway](../full-gateway.md)).

**How it showed.** A fifth of that scenario's crowd goes to other merchants, so it is not the crowd that the file describes.

**Cause.** The generator gives each shopper one merchant for its cart, whatever the stream's shape.

**Fix.** The checker needs one merchant for each cart, so the hot merchant now gets its share of a population's carts (`CartMerchants`, with its test). The script holds. `flash-crowd` has become harder.

**Test.** [The script](../../harness/finds/load-T9-carts-ignore-hot-merchant/run) records cart edits with `hot_merchant: 1`, and counts their merchants.

**Before the fix.** One run on 4 cores: 319 edits went to 233 merchants. With the control, 319 quotes went to one.
