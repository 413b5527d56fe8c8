# A gateway that was cut off drew devices away from a healthy one

**Found by** a model-run review, and shown by a model-run outside test that cut single links.

**How it showed.** In one cut of five, the cut-off gateway called one healthy peer unheard for as long as the cut lasted, and told that peer's devices to come to it. A tenth of the checkouts failed.

**Cause.** Peers' reports stop at different moments. The first was convicted while it was the only one, and too many unheard barred only new verdicts. The test had silenced all at once.

**Fix.** While more than a zone is unheard, no such verdict stands, as the manual always said.

**Test.** `JuryTest.norDoesItKeepBlamingThoseWhoseReportsStoppedFirst`.
