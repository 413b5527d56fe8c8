# A revoked token worked again later

**Found by** a model-run outside test of other systems' public bug reports.

**How it showed.** A token whose `iat` was 75 s ahead got 401 after its revocation, and paid 25 s later.

**Cause.** An `iat` over a minute ahead counted as none, but that was judged anew at each request.

**Fix.** The store notes the subject and the `iat` before such a token is called revoked. [Warrants](../warrants.md#a-token-that-is-dated-ahead) proves what is left.

**Test.** `WarrantTest.aTokenThatWasRefusedForItsDateStaysRefusedWhenThatDateHasCome`, which goes on past that date.

**What would not do.** A margin of 5 s in place of 60 passes the outside test, and the token comes back 55 s later.
