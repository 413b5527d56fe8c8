# A huge `exp` or `nbf` changed its sign

**How it showed.** A model-run outside test's signed token with `nbf` 1e300 was accepted, as was one with `exp` -9223372036854777. One with `exp` 1e300 had expired.

**Cause.** The claims set of Nimbus turns seconds into milliseconds, which overflows.

**Fix.** Both are read from the JSON, and the conversion saturates.

**Test.** `SignInTest.timesBeyondTheRangeOfMillisecondsKeepTheirSign`.
