# Window updates were ignored after oversized headers

**Found by** model-run outside tests.

**How it showed.** After a header block of over 32 KiB, an answer that did not fit the caller's HTTP/2 window never came, even for a checkout that was paid.

**Cause.** The gateway [stopped reading the connection](oversized-and-unreadable-requests.md), since its header table was out of step. That dropped `WINDOW_UPDATE` and `SETTINGS` too.

**Fix.** It now drops only `HEADERS`, `CONTINUATION` and `DATA`, frame by frame, and heeds the rest.

**Test.** `Http2RulesTest.windowsStillWidenAfterAHeaderBlockTooLargeToDecode`, which timed out before. The tester's script now holds.

**Cost.** None.
