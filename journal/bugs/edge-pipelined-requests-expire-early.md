# Pipelined requests expired milliseconds after they were sent

**Found by** a model-run outside test.

**How it showed.** With 100 checkouts outstanding on one HTTP/1.1 connection, 42,862 of 45,906 got 504 `expired` less than 1 s into a 2 s deadline.

**Cause.** `InputAge` moved a connection's arrival time on only when a poll had found its socket empty. Under a sliding window, with reading switched off and on, no poll ever does.

**Fix.** A read that does not fill its buffer has emptied the socket, so what comes next arrived after the poll that led to that read. `InputAge.emptied` keeps that moment as a second lower bound.

**Test.** `PipeliningTest.aRequestInASlidingWindowIsNotDatedFromWhenReadingFirstStopped`, which failed before. It also requires that no request is dated later than it was sent. The script now counts 0 of 5,582.

**Cost.** None known. A request that waited unread is still dated at the earliest moment at which it could have come.
