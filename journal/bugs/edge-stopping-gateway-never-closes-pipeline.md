# A stopping gateway never told a pipelining caller

**Found by** a model-run outside test.

**How it showed.** A caller who kept 16 checkouts outstanding was served for 31 s after SIGTERM and then cut off, with one charged checkout unanswered.

**Cause.** `Connection: close` went only on an answer that left the queue empty, and new requests kept joining it. Also, once the grace was over the last answer was followed by a plain close, which resets a connection that has unread input and can destroy answers.

**Fix.** After the announcement, the first read that leaves a request in progress is the last whose requests are taken. The last answer says `Connection: close`, and nothing behind it is started. The connection then lingers, unless the caller has finished sending.

**Test.** `PipeliningTest.aStoppingGatewayNamesItsLastAnswerToACallerWhoNeverPauses`, which failed before. In the script the connection now ends 0.1 s after SIGTERM, with no unanswered checkout charged.

**Cost.** A stop can take 1 s longer if an HTTP/1.1 caller ignores `Connection: close`.
