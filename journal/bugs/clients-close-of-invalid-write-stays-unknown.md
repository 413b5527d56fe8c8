# Closing an invalid write stayed `UNKNOWN` if another request had its key

**Found by** a model-run review.

**How it showed.** Each `close()` said `UNKNOWN`, which stands for a service that cannot be reached.

**Cause.** Only 422 counted as proof that the key was of another request. An invalid or forbidden write is turned away before the two are compared.

**Fix.** `invalid_field`, `forbidden` and `body_too_large` count too, since they follow from the write alone. Errors that a proxy or an expired token can cause still give `UNKNOWN`.

**Test.** `TallowpayClientTest.closingAWriteThatCannotHaveAppliedItsKeyIsRefused`, against a scripted gateway. It failed before.

**Cost.** If a release turns away a body that an earlier one applied, its close says `REFUSED`. The manual has callers keep such a key, too.
