# A sale came in the feed under a second id

**Found by** a model-run outside check of 0.6.0.

**How it showed.** 46 of 4,025 orders did so after `accept-loss`, and a reader who drops repeats by `id` shipped them twice.

**Cause.** The id had the event's sequence and its time of posting, and a loss changes both.

**Fix.** [An id follows from the step alone](../losses.md#ids). Events that were posted before format 8 keep their old ids.

**Tests.** `FeedTest.aSaleThatIsDeliveredOrRestoredAgainKeepsItsId`. `FeedSimulation` now also requires an id of its own for each event.
