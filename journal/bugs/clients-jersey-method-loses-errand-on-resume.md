# A `@ManagedAsync` method lost its errand when it answered an earlier request

**Found by** a model-run check of [the fix that gave it one](clients-jersey-managed-async-has-no-errand.md).

**How it showed.** In a Spring Boot service, a long poll parked its `AsyncResponse`, and a later method resumed it. In 20 of 20 calls that method was then on no errand, so it had no deadline.

**Cause.** The pool ran both on one thread. When the poll finished, its listener closed its old binding again, which undid the later method's.

**Fix.** The listener forgets its binding once its method has returned.

**Cost.** None.

**Test.** `ManagedAsyncTest.aMethodStaysOnItsErrandWhenItAnswersAnEarlierRequest` failed before, on Tomcat and on Jetty.
