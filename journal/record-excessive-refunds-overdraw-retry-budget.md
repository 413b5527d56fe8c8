# Retries of excessive refunds overdraw the store's budget

**Found by** an independent tester, trying to break [the fix for shared order ids](ops-paid-again-shares-order-id.md), which caused it.

**How it showed.** 150 refunds of more than was paid met a 3 s pause of the store, beside 60 checkouts a second. Callers who came back when told got 429. In two runs of four, only 85 and 54 had their 409 after 45 s.
Before the fix, and with amounts that were covered, all were answered within 25 s.

**Cause.** Such a refund now takes three calls to the store. The gateway books one retry, and the store's budget counts three.

**Still open.** No fix was built. Leaving the later two calls unmarked would let a backlog of them pass the bound. The first fix stays, since it ended a wrong answer, and this delays a right one.
Whether other callers' retries are shed too was not run. [The script](../harness/finds/record-excessive-refunds-overdraw-retry-budget/run) shows it.
