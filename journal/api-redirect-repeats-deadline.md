# A redirected request repeats the first `Deadline-Ms`

**Found by** an independent tester.

**How it showed.** After a redirect that took 1 s, the second request claimed the same 29,841 ms as the first.

**Cause.** The JDK builds the next request from its own copy of the headers.

**Still open.** No code was tried. `HttpClient` has no hook between hops, and the redirect policy of a client that is already built cannot be changed. The caller still gives up on time. Redirects are off unless the process asks for them.

**Test.** [The script](../harness/finds/api-redirect-repeats-deadline/run) fails. With `--control` the application follows the redirect, and the time is right.

**Cost.** The next server may work for as much too long as the earlier hops took.
