# One caller's short deadlines made a healthy route count as stalled

**Found by** model-run outside tests of the marketplace and of the library.

**How it showed.** With no fault, one shopper sent checkouts with deadlines of 8 ms, and two thirds of its shard's other shoppers got 503 `stalled`. A guarded gRPC service did the same to a third of its callers.

**Cause.** Every call that was sent and not answered counted as evidence of a stall, however briefly it had waited. Its expiry also counted against the limit.

**Fix.** A gate is told each call's deadline. One that is nearer than the gate's own patience adds no evidence, and its failure says nothing of a queue. In the library the line is the usual latency, since services' ordinary deadlines are often under 150 ms.

Withdrawing the evidence when such a call ends was considered first. It fails against a caller who keeps eight in flight.

**Cost.** A platform route whose callers all have deadlines under 150 ms sees no stall until its limit is full. The library still counts a call whose deadline comes from no request, such as a batch job's own.

**Tests.** `GateTest.callsThatDieOfTheirOwnShortDeadlinesAreNoStallAndNoQueue`, `DoorTest.callsThatLeaveBeforeAnyAnswerCouldComeShutNoDoor`.
