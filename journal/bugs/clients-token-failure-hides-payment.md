# A failing token supplier hid a payment

**Found.** A model-run outside test killed a gateway under a checkout, and made the token supplier throw. `send()` threw "the call could not be made", and the
checkout was paid.

**Cause.** An exception in any step replaced the outcome so far.

**Fix.** The call ends with that outcome and the code `no_token`. Any other exception in a step leaves a write `UNKNOWN`.

**Test.** `WhatLeftTest.aTokenThatCannotBeHadEndsTheCallWithWhatIsKnown`. Seen to fail on the old code.

**Cost.** A program that caught the supplier's exception around `send()` now gets a result.
