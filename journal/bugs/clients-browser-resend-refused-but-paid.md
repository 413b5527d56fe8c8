# A browser's only `fetch` was answered `refused`, and paid

**Found by** a model-run outside test with Chromium.

**How it showed.** Five checkouts waited on kept HTTP/1.1 connections while the store stalled, and their gateway was killed. All five got 503 `stalled` with `Outcome: refused`, and all were paid.

**Cause.** Chromium sends a request again when a reused connection closes without an answer. The second gateway refused its own copy, as [behind nginx](clients-nginx-refused-but-paid.md). Neither it nor the page can tell a copy from the first.

**Fix.** A write with `Origin` gets the `unknown` answer in place of each refusal that says to come back. That is an answer which pages already had to handle.

**Test.** `BrowserResendTest`, of which 13 cases failed before, `SignInTest.aPageWhoseTokenCannotBeCheckedIsPromisedNothing`, and [the script](../../harness/finds/clients-browser-resend-refused-but-paid/run).

**Cost.** A page must close a key to learn that an overload left it unpaid. Its writes get 503 `overloaded` in place of 429, and the HTTP metrics count them so.

**The 4xx.** A 4xx can depend on the moment too: the token expires between the copies, its key or role changes, a price changes, or the second body comes too slowly. At first those stayed `refused`, for fear that `unknown` would send every page with an expired token into a loop.
They are now `unknown` too, with their own status and no `Retry-After`, and pages send again only on that header. `BrowserResendTest` sends both copies, and the JavaScript client's tests have Chromium itself resend a paid checkout whose token has expired.
