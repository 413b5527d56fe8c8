# Spring's read timeout within a body gave a 500

**Found by** [reading an earlier fix](api-bare-500s-that-remain.md).

**How it showed.** A service stalled in the middle of its answer, and 20 of 20 calls got a 500 with no hint.

**Cause.** Spring closes the stream under its reader, who gets an `IOException` with no cause.

**Fix.** A body's `InputStream` that is closed before its end fails with an `UnansweredException`. A reader that has had enough never sees that; one that still waits does.

A first version replaced the error that the JDK signals after the close. Its test passed on Java 25, and the script still had 20 of 20 on Java 17, where no such error reached the reader. So the guard signals it itself.

**Test.** `GuardedHttpClientTest.aBodyThatIsClosedWhileItIsAwaitedHasExpired`, which failed before. The script has 0 of 20.

**Cost.** A handler that closes an unfinished stream and then reads it by mistake answers 504, not 500.
