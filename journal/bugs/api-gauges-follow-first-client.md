# The gauges of a rebuilt client showed the old one

**Found by** a model-run outside test.

**How it showed.** A channel was built again after a stall. It answered every call, and `stalled` stayed 1.

**Cause.** Micrometer keeps the first gauge with an id.

**Fix.** `MicrometerMeters` removes that one first.

**Test.** `MicrometerMetersTest.theGaugesFollowARouteThatIsBuiltAgain`, which failed before, and the script.

**Cost.** Of several live clients of one peer, the gauges show only the newest. The counters count them all.
