# A 503 left without a hint after a forward, or with its length set last

**Found.** A model-run outside test answered 503 in both ways on Tomcat. Neither had `Retry-After`.

**Cause.** The hint was written at the last moment, and in these cases the container ends the response without calling the wrapper.

**Fix.** Setting the length after a body seals the response. In a forward the hint is written when the status is set, or when the forward clears the buffer, and
is taken back if the application changes its mind. Wrapping the dispatcher would not do: the response has ended before `forward` returns.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked`. Seen to fail on the old code.

**Cost.** A hint that is taken back leaves a booking unused, and taking it back needs Servlet 6.1.
