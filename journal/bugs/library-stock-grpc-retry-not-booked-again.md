# The edge loses a stock gRPC client whose booked retry meets the same fault

**Found by** a model-run outside test. It is open.

**Promise.** L2 and L4: `EDGE` books retries within the retry budget, and "devices need no library: a stock client with a retry policy obeys the edge's pushback".

**Steps.** Stock gRPC devices (5 attempts, a deadline of 30 s) send 800 orders a second to a guarded edge. SIGSTOP the guarded service behind it for 3 s.

**Got.** 361 (494 in a second run) of the 2,400 orders of the freeze are told not to retry, and fail. They are mostly the *earliest*, whose booked retry came while the freeze lasted. From 19 s on the edge serves only 4 retries a second, where its budget is 133,
so there was room for all. `--control` (the same devices also send the metadata `attempt: 1`) loses **0**, and has finished all after 21 s.

**Cause** (from the code, and the control). `DoorInterceptor.read` gives a stock client's first attempt the number 0, and its retry the number 2. `TrafficClass.populationOf` puts the first among the unmarked and the retry
among the marked. The marked population has no first attempts, so `RetryBudgetAccount.slotsPerSecond` gives it `IDLE_RATE`, at any traffic. Any fault of over 1 s meets this.
Any HTTP caller that sends `Attempt` only on its retries should meet it too, at the gateway as well (not run).

