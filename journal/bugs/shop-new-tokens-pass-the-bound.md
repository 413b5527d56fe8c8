# A gateway's pause was forgotten for tokens that it had not seen

**Found by** a model-run outside test of signing in.

**How it showed.** 1,000 checkouts a second, four in five with a provider's token that was not cached. After each of three pauses of 0.43 s, the ledger got 1.33 to 1.34x.

**Cause.** After a turn at the token checker, `Api` dated the request from that moment. That was meant to leave out the checker's queue, and also left out the wait in the socket. So the backlog went on at once, as fresh.

**Fix.** Only the time at the checker is left out.

**Test.** `SignInTest.theEdgeSeesHowLongANewTokenLayUnread`.

**Cost.** Such requests are now paced or refused after a pause, as those with cached tokens are.
