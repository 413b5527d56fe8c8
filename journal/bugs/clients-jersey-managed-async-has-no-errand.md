# Jersey's `@ManagedAsync` methods had no deadline, and their refusals were 500s

**Found by** reading [an earlier fix](clients-jersey-3-refusal-becomes-500.md).

**How it showed.** With the service behind it dead, 20 of 20 calls got a 500 with no hint, on Tomcat and on Jetty. The method's calls carried no deadline.

**Cause.** Jersey runs the method on a pool of its own, whose threads are on no errand.

**Fix.** The servlet adapter has a Jakarta REST `Feature`, which Jersey 3.1 and later load by themselves. Its listener binds the errand as the method starts, and lets go when the method has answered or ended.
So work that follows a `resume` keeps none of the deadline.

**Wrong guess.** That the filter changed such a method's answers. Seventeen kinds of answer, 300 times each on both containers, differed only by the hints.

**Rejected.** A note of the lost call on the thread gives no deadline, and could be another request's. An executor of ours would replace the application's.

**Test.** `ManagedAsyncTest`, which fails without the feature, and `api-jersey-refusal-becomes-500/run --managed`.

**Cost.** As in any other handler, a guarded peer's 429, 503 or 504 is now thrown there, where it was returned. The adapter compiles against Jersey, but does not need it to run.
