# On a slow link, idle long polls and first calls failed

**Found by** a model-run outside test of the clients and adapters.

**How it showed.** With a round trip of 0.6 s, each idle `awaitEvents` of 30 s ended `no_answer`. With 1.1 s, a call that had to dial was never sent.

**Cause.** Two fixed times took the link for fast: the 450 ms left for a poll's answer, and the second in which a question for room must be answered.

**Fix.** Both allow for the time that the connection's dial took. A poll's deadline is that much shorter, by half at most, and a reply may take up to 3 s.

**Test.** `TallowpayClientTest.aLongPollOnASlowLinkLeavesTimeForItsAnswer` and `ConnectionsTest.aSlowLinkGetsLongerToReplyToAQuestion`.

**Cost.** A connection whose dial waited out a fault polls more often. If a second fault holds only its replies, it may use room that is 3 s old. A round trip of over 3 s still fails a first call.
