# A few waiters waited for the end of the book

**Found by** a model-run outside test.

**How it showed.** Two gateways shared 100 checkouts a second. Six with a long deadline were answered 25 s after a 4 s stall, while the whole spare went unused.

**Cause.** A gateway with little traffic keeps its spare for its booked slots, which last seven times the stall.

**Fix.** A queue is stuck once its oldest has waited a second longer than the closure explains. It then earns 0.02 sends for each first attempt, which fits between a full book and the bound. None is saved up.

**Test.** `LightTrafficTest.aFewWaitersDoNotWaitForTheEndOfTheBooks` failed before. The script's six now wait 4.0 to 6.4 s.

**Cost.** Two of the 3.3 points of slack, while a queue is stuck. That serves one waiter for each 50 first attempts, so a large batch there still waits long.
