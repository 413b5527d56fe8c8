# Two keys with accented letters became one

**Found.** A model-run outside test bought twice, with the keys `order-Ä-1` and `order-Ö-1`. Both were `APPLIED`, and one was paid.

**Cause.** Over HTTP/1.1 java.net.http writes `?` for a letter outside ASCII, which makes a valid key. Java's UTF-8 encoder does the same to half a surrogate
pair, in a path or a body, so a top-up could reach another shopper.

**Fix.** `Flaws` checks keys, tokens, texts in paths, and bodies. A flawed call is `REFUSED` with the API's status and code, and nothing is sent. That is a
result and no exception, since a gateway's own refusal of such a key always was one.

**Test.** `WhatLeftTest.textThatWouldLeaveAsAnotherIsRefusedUnsent`. Seen to fail on the old code.

**Cost.** A write that 0.4.0 sent under such a key is stored with `?` for each such letter, and must be looked up or closed under that spelling.
