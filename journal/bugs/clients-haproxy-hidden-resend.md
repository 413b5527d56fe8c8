# Java 25 resent checkouts unseen behind HAProxy

**Found.** A model-run outside test killed a gateway behind an HAProxy that resends nothing. Up to 10 paid checkouts a run were `REFUSED`.

**Cause.** HAProxy answers `REFUSED_STREAM` when a reused connection to a gateway closes, though it had passed the request on. Java 25 then sends it again, and
the client saw only the second answer.

**Fix.** `Departure` counts the copies that leave, and a write with more than one is in doubt. See
[clients-tls-close-says-refused](clients-tls-close-says-refused.md).

**Test.** `WhatLeftTest.aRefusalOfTheJdksSecondCopySaysNothingOfTheFirst`. Seen to fail on the old code.

**Cost.** Some true refusals are now `UNKNOWN`.
