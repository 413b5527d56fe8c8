# With Jersey, a refusal became a 500

**Found by** a model-run outside test.

**How it showed.** With the service behind frozen, 100 of 100 calls to a JAX-RS resource got a 500 with no hint.

**Cause.** Jersey calls `sendError(500)` and then throws. By then the container counts the response as committed.

**Fix.** A 500 that the dispatching thread sends is held until the chain returns or throws, or until anything else touches the body.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked` with `/refused-after-500`, which failed before, and `anApplicationsOwn500GetsItsErrorPage`. The script has 0 of 100.

**Cost.** None. A 500 from a forward or an asynchronous request is not held.
