# A browser's only `fetch` was answered `refused`, and paid

**Found by** a model-run outside test with Chromium.

**How it showed.** Five checkouts waited on kept HTTP/1.1 connections while the store stalled, and their gateway was killed. All five got 503 `stalled` with `Outcome: refused`, and all were paid.

**Cause.** Chromium sends a request again when a reused connection closes without an answer. The second gateway refused its own copy, as [behind nginx](clients-nginx-refused-but-paid.md). Neither it nor the page can tell a copy from the first.

**Fix.** A write with `Origin` gets the `unknown` answer in place of each refusal that says to come back. That is an answer which pages already had to handle.

**Test.** `BrowserResendTest`, of which 13 cases failed before, `SignInTest.aPageWhoseTokenCannotBeCheckedIsPromisedNothing`, and [the script](../../harness/finds/clients-browser-resend-refused-but-paid/run).

**Cost.** A page must close a key to learn that an overload left it unpaid. Its writes get 503 `overloaded` in place of 429, and the HTTP metrics count them so.

**What remains,** by reading. A 4xx can depend on the moment too: the token expires between the copies, or a price changes. Those stay `refused`.
`unknown` tells a page to send the same request again, so every expired token or unknown product would become a loop, to mend a case that needs a broken connection in the same seconds.
`a4xxThatAnEarlierCopyMayHaveEscapedIsStillRefused` is expected to fail.
