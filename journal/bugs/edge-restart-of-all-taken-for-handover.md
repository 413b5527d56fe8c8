# A restart of all gateways was taken for a handover

**Found** as an untested lead, and confirmed with the simulation.

**How it showed.** In simulation, two gateways were away for 4 s and came back a second apart. Late copies then reached pricing at 1.55 times the usual rate. It was not run on real processes.

**Cause.** The first gateway back reports the silence once. One that starts later has missed that, sees another serving, and takes its own start for a [handover](clients-nginx-rolling-restart-loses.md), in which marked first attempts pass.

**Fix.** Each report says for how much longer its gateway expects late copies. A new process takes that over until its first request. Others do not, or on a slow link they would prolong each other's holds without end.

**Test.** `HandoverTest.lateCopiesAreHeldAfterAllGatewaysWereAway`, whose third case failed before: 1,551 calls against a bound of 1,200.

**Cost.** Eight more bytes in a report, which 0.4.0 ignores. A gateway that returns from a crash now shares the others' hold, which refuses honest growth for up to 20 s.
