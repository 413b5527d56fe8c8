# A healthy, lightly used cluster refused a quarter of bursty checkouts

**Found by** a model-run outside test, trying to break the second attempt at [holds in light traffic](load-K19-simulated-amplification.md), which caused it.

**How it showed.** With no fault, four gateways gave 429 to about 700 of 2,800 fresh checkouts that came in bursts over a few connections. Release 0.4.0 refused none.

**Cause.** A gateway took 40 requests a second in its whole row for steady traffic, and so each pause for a silence.

**Fix.** That part was undone: each gateway needs 40 of its own again. Refusing paying callers in plain use is worse than what it cured, a bunch of a few hundred calls after a cut.

**Test.** The script. The seven cases that the attempt had added to `AmplificationTest` are gone, and one of them is an expected failure in `OpenAmplificationTest`.

**Cost.** Lightly used gateways break the bound after a cut, as in 0.4.0.
