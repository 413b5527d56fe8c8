# `closeKey` said `REFUSED` for a close that took effect

**Found.** A model-run outside test dropped the answers to five closes. All were `REFUSED`, and all five keys were closed for good.

**Cause.** The client took "has an `Idempotency-Key`" for "is a write". A close has none.

**Fix.** `Request` says whether it is a write. Earlier sends of the same close are folded in too, so that logic moved from `Write` to `Call`.

**Test.** `WhatLeftTest.aCloseIsAWrite`. Seen to fail on the old code.

**Cost.** None.
