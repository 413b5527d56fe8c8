# Two wrong clocks of five set a group's time at a start

**Found by** a model-run outside test of the store.

**How it showed.** Two replicas were an hour ahead, and the others started seconds apart. A hold of 30 minutes expired after one.

**Cause.** The leader took the median of the three clocks that it had heard.

**Fix.** It takes the latest time that a majority of all voters have reached, and logs no command until it has heard so many. See [clocks](../clocks.md).

**Test.** `GroupClockTest`.
