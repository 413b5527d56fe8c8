# Late starts near capacity

**Found by** the fault matrix ([final-runs-0.4.0](../final-runs-0.4.0.md#the-matrix)).

**How it showed.** In 8 of 112 cases work started after its deadline, when the callers' link was delayed or held. It also did so across machines.

**Cause.** Not known.

**Still open.** No fix was tried with this test.

**Test.** [The script](../../harness/finds/load-K21-late-starts/run) delays the callers' link for 10 s and then holds it for 4 s, at 85% of capacity. It plays one
machine only.

**Runs.** **It did not show** in one run on 8 cores, with a capacity of 104,041 a second from one search: none of 37.8 million starts was late. The control was
not run.
