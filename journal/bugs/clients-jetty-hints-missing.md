# On Jetty some answers left without a hint

**Found.** A model-run outside test saw it for a 503 with a body of 8 to 32 KiB, and for a 504 from a listener for a timeout.

**Cause.** Jetty sends a write of over 8 KiB at once, though its buffer is larger. It also sends the head before it calls `onComplete`.

**Fix.** The response is sealed after 8 KiB at most. After a timeout or an error, the hint is written when the status is set.

**Test.** `GuardFilterTest.theHintIsThereWhereAContainerMaySendTheHeadUnasked`, which makes Tomcat do the same. Seen to fail on the old code.

**Cost.** None.
