# A close that counted its attempts waited behind the backlog

**Found by** a model-run outside test.

**How it showed.** After a 4 s stall of the store, all 64 keys in doubt were closed 15 to 21 s after it was back.

**Cause.** With an `Attempt` header a refused close got the next free slot of the payment book, which is 7 s further ahead for each second of stall.

**Fix.** [The same rule as for unmarked closes](record-retried-closes-amplify.md).

**Test.** `ClosingTest`, whose marked case failed before. The script now has 0 of 60 late, the last after 9.0 s.

**Cost.** Urgent closes take slots that were kept for retries with little patience left.
