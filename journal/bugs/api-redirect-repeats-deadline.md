# A redirected request repeats the first `Deadline-Ms`

**Found by** a model-run outside test.

**How it showed.** After a redirect that took 1 s, the second request claimed the same 29,841 ms as the first.

**Cause.** The JDK builds the next request from its own copy of the headers.

**Why a built client cannot be mended.** `HttpClient` has no hook between hops, and the redirect policy of a client that is already built cannot be changed. The caller still gives up on time. Redirects are off unless the process asks for them.

**Tried: following redirects in the guard.** A prototype built a twin of the wrapped client from its getters, with redirects off, and sent each hop as a call of its own. The script then held (29,855 ms, then 28,656).
It was dropped, because no getter tells all of a client. On Java 25, a client bound to 127.0.0.2 sent from 127.0.0.1, and calls still went out after it was closed. A twin also goes round any client that decorates
another, for tracing or signing. To send from the wrong address unnoticed is worse than this bug.

The JDK's source shows no other way in. It copies the headers to plain strings before the first hop. The body publisher is asked again at some hops, but learns neither the target nor the headers.

**Fix.** `wrap` takes the builder, and the manual and the example use that. The guard builds its client with redirects off, and `RedirectingHttpClient` sends each hop as a guarded call. `Hop` has the JDK's rules for methods, credentials and TLS.
Such a program can also keep the JDK's hidden retries off. One that wraps a built client works as before, and has the bug until it drops `.build()`.

**Test.** `RedirectTest`, whose case with a built client is expected to fail. [The script](../../harness/finds/api-redirect-repeats-deadline/run) holds with the builder, and fails with a built client.

**Cost.** `previousResponse()` is empty. A redirect without a usable `Location` is returned, where the JDK throws.
