# A woken gateway hangs up

**Found by** the authors of [woken-gateway](woken-gateway.md), who chose it.

**How it showed.** Callers whose deadline has not passed get a reset or a closed connection, so their outcome is unknown and they have no hint.

**Cause.** What cannot be refused within 50 ms of a pause's end is dropped, to keep the p99 of refusals.

**Still open.** No fix was tried with this test.

**Test.** [The script](../harness/finds/load-K25-woken-gateway-hangs-up/run) sends 32,000 checkouts with deadlines of 10 s to a gateway that is frozen for 3 s,
over HTTP/1.1.

**Runs.** One run on 4 cores: 28,840 got no answer. With the control, all got one.
