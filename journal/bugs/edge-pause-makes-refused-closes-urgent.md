# After a gateway's pause, merely refused keys crowded out those in doubt

**Found by** a model-run outside test, trying to break [a fix for closes after a crash](load-K24-slow-close.md), which caused it.

**How it showed.** A gateway paused for 1.2 s in a store's stall, and plain callers closed every key that had failed. 18 to 60% of the keys in doubt closed after more than 15 s, where none had before.

**Cause.** For 2 s after any silence, every refused unmarked write counted as in doubt. The closes of those took the room of the true ones.

**Fix.** That change was undone. The older bug needs a crash of the gateways, and made one close of 6,493 late in an audit.

**Test.** [The script](../../harness/finds/edge-pause-makes-refused-closes-urgent/run).
