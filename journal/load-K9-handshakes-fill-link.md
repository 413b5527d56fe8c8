# Handshakes keep a narrow link full

**Found by** the drills on sixteen machines ([a-connection-each](a-connection-each.md)).

**How it showed.** With a TLS connection for each device, a stall became an outage that did not end.

**Cause.** A call that times out dials four or five times, which takes far more packets than a served call. So a link that has filled stays full.

**Still open.** No fix was tried with this test.

**Test.** [The script](../harness/finds/load-K9-handshakes-fill-link/run) plays it on one machine: 9,000 devices, 1,500 checkouts a second, and a link that
carries a third more packets than they need. The link drops what is over and has no queue. The gateways are frozen for 4 s; the first runs froze the ledger,
which was not tried on this link.

**Runs.** On 4 cores goodput fell to under a fifth and went on falling, to the end of the load 30 s later: one run of one. With the control it was back in 0.8
s. An earlier run failed in its set-up, on a mistake in the firewall rule. The script now lifts the limit before the books are read; only the control has run
since.
