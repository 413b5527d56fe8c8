# With Jersey 3.1, a refusal became a 500

**Found by** a model-run outside test of the adapters.

**How it showed.** On Jetty 12.0 with Jersey 3.1.10, a plain resource let a refusal out. 20 of 20 calls got a 500 with no hint.

**Cause.** Between its `sendError(500)` and its throw, Jersey 3.1 writes its default mapper's answer. That write made the filter send the error that it was [holding back](api-jersey-refusal-becomes-500.md).

**Fix.** Such an error cannot wait for its exception, so it is [judged by the errand](api-jersey-async-refusal-becomes-500.md). What is written after the refusal is dropped. 300 of 300 then got a 503 with a hint.

**Wrong guesses.** That no exception reached the filter: it did, too late. The first fix let the write through, and over HTTP/2 Tomcat then broke the stream.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked` with `/refused-after-two-500s`, which failed before, and `noBodyFollowsARefusalOverHttp2`, which fails with the first fix.

**Cost.** A handler that does without a lost call, and then fails for another reason, gives a 503 under Jersey 3.1. A refusal there is never a 429.

A resource with `@ManagedAsync` needed [a fix of its own](clients-jersey-managed-async-has-no-errand.md).
