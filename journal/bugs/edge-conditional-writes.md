# Conditional writes were carried out

**Found by** a model-run outside test, without a script.

**How it showed.** A write with `If-Unmodified-Since`, or `If-None-Match` with a tag, was applied, though the manual says that conditional requests are refused.

**Cause.** `Envelope` refused only the conditions that RFC 9110 makes false for a resource without an ETag, and did not read `If-Unmodified-Since`.

**Fix.** Both get 412. A read's `If-None-Match` with a tag, and `If-Modified-Since`, are still ignored: caches send them, and the whole answer is right.

**Test.** Two cases of `BadRequestTest`, which reached the tiers before.

**Cost.** None.
