# In light traffic, long deadlines no longer waited out a stall

**Found by** a model-run outside test, trying to break [the fix for deserted gateways](record-K18-stopping-gateway-bursts.md).

**How it showed.** At a gateway with little traffic, 40 of 40 checkouts with 30 s deadlines got 503 after 1 s of a 4 s stall. Release 0.4.0 served them all.

**Cause.** That fix took 500 ms without a request, beside any report from another gateway, for callers who had moved. It is the normal state of a quiet gateway.

**Fix.** The gateway must also have had steady traffic that has stopped, as its `SilenceWatch` judges: 40 requests a second, for 3 s without a pause.

**Test.** `DesertedGatewayTest.ifItNeverHadSteadyTrafficItsWaitersAreServedThere`, which failed before.

**Cost.** A gateway with under 40 requests a second still lets its few waiters go at once.

**What failed.** The first version asked only for the rate, and the burst of 40 waiters met that by itself. The new test showed it.
