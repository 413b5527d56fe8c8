# Cold callers share a backend unequally

**Found by** running a test of three picked seeds on twenty.

**How it showed.** In simulation, callers of an overloaded backend that sends no `Queued-Us` got a third to three times an equal part.

**Cause.** A caller whose first call is queued learns too high a baseline, and the others yield to it.

**Still open.** Draining, and two changes to the baseline, were tried and not kept. [The whole account](../inferred-shares.md) has the rest.

**Test.** [The script](../../harness/finds/library-inferred-shares-unequal/run), and `InferredDelayLimitTest`, expected to fail.
