# Three seconds of a wrong clock stopped all sales long afterwards

**Found by** a model-run outside test of other systems' public bug reports.

**How it showed.** A shard's replicas read a time an hour ahead for 3 s. Then every new offer was declined, and a revoked subject's new tokens got 401.

**Cause.** Both were judged by the shard's logged time, which never goes back.

**Fix.** A short step never reaches the log, and after a long one both go by [the clock](../clocks.md).

**Test.** `GroupClockTest` and `WrongClocksTest.clocksThatWereWrongDoNoHarmOnceTheyAreRight`.

**Cost.** A true step of the clocks takes hold 11 to 13 s later.
