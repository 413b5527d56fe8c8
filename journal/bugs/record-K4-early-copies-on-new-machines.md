# New machines from the first hand-out found the cluster again

**Found by** the developer of the permit to begin empty.

**How it showed.** Every machine is lost, and new ones get a copy from before the first start. The shards begin empty, and paid keys are `open`.

**Cause.** Nothing is left that the first start has changed.

**Still open.** The run is equal to a true first start, which must begin. [The whole account](record-K4-early-copies-on-every-host.md) has the rest.

**Test.** [The script](../../harness/finds/record-K4-early-copies-on-new-machines/run).
