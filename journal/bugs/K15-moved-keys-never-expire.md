# Moved keys of edits never expired

**Found by** the authors of [growth](../growth.md).

**Cause.** Only the source's queue of expiries knew which keys expire, and it does not move.

**Fix.** A key's record says when it is due. The target gives each such key a whole day in its own log time, and queues it. A copy may bring a key twice, or delete it, so the queue's entry counts only while the record still has its time.
A key whose slot has not arrived is queued again, since the source still counts the users of its shared reads.

**Tests.** `RetentionTest.aMovedKeyExpiresOnceThoughItWasCopiedTwice` and `aKeyWhoseCopyTakesOverADayIsLeftToItsSourceUntilItHasMoved`.

**Cost.** About 5 bytes for each edit's key, in a field that 0.4.0 ignores. A moved key is kept for up to two days. Keys that 0.4.0 wrote, and that move within a day of the upgrade or had moved before it, stay for good.
