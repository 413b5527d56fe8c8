# An observing gRPC guard turned off its callers' retries

**Found by** a model-run outside test of the clients and adapters.

**How it showed.** With `observeOnly()`, stock clients never retried the handler's own `UNAVAILABLE`.

**Cause.** An observer books nothing, and every hint without a ticket became a pushback of -1.

**Fix.** An observer sets no pushback.

**Test.** `QueuedCallTest.aGuardThatOnlyObservesForbidsNoRetry`, which failed before.

**Cost.** None.
