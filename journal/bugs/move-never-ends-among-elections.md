# A move makes no progress among frequent elections

**Found by** a model-run review.

**How it shows.** On two state machines, a slot with 10,000 products was not granted in ten terms that each carried half of its shipments. It was once the terms stopped. The source serves the slot meanwhile. This was not run on real processes.

**Cause.** A slice's `Export` is only in the leader's memory, and an opening makes the target discard the copy before.

**Open.** No fix was built. To resume, a new leader must know which rows have changed since they were shipped, and how far history has come, though each replica has its own runs of the index.
A smaller slice after each failure would not help where one merchant's slot has most of the data.

**Test.** `DepartureTest.expectedToFailASliceArrivesThoughEachTermCarriesOnlyHalfOfIt`.
