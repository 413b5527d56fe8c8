# A page whose link dropped while it was idle lost its next checkout

**Found by** a model-run outside test with Chromium.

**How it showed.** A page read twice, lost its link for 8 s, and checked out 2 s after that. It got 504 after over 4 s, three times of three.

**Cause.** Two requests within 250 ms made a connection busy, so the gateway sent a PING when they stopped. The drop lost it. The next request was then dated from before the drop, and its answer waited behind TCP's next copy of the PING.

**Fix.** A connection whose latest requests had the same token, and no header of a proxy, gets no PING until it has sent 80 requests without a rest. A gateway cannot tell a late copy from a new request, and the promise on deadlines leaves out the device's own link.

**Test.** `LinkWatchTest.aDeviceWhoseLinkDropsAfterAFewCallsIsNotHeldToThatTime`, and `RestingDeviceTest`.

**Wrong guess.** The first fix took any connection that had ever changed its token for a shared one. The page in the test had, as after a renewal, and still got 504.

**Cost.** What such a device sent into a cut starts when it arrives, as with a device that calls now and then.

**Left.** A busy or shared connection that is idle through a cut still gets 504 for its next request. There the deadline comes first.
