# After a node's clock stood still, it ran expired work for hours

**Found by** a model-run outside test.

**How it showed.** A ledger was suspended for 8 s, with its monotonic clock leaving that time out. Twenty seconds later it started and charged three checkouts 3.5 s after their deadlines.

**Cause.** `PeerClock` only ever raised its estimate of the peer's offset, and let it fall by 1 ms a second. An error of D took 1,000 D to fade.

**Fix.** Each round trip also bounds the offset from above. An estimate beyond that bound is replaced by that round trip's lower bound.

**Test.** `PeerClockTest.oneRoundTripCorrectsForTimeThatThePeersClockLeftOut`, which failed before. The script now has 0 of 3.

**Cost.** None. Calls that are sent before the first reply after the suspension still carry the old translation: only the suspended machine could know better.
