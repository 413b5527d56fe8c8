# A woken gateway started no ceiling

**Found by** asking `AbortedDrillTest`'s scenario for its verdict, on quiet cores.

**How it showed.** The only gateway is frozen for 4 s among 600 callers a second who send no `Attempt`. In three runs of four the tiers behind it then got 1.59 to 3.3 times the organic calls. The fourth had 1.02.

**Cause.** Only a tick sees a silence of over a second, by the time since the last arrival. A loop that wakes may read its sockets before it runs its timers, and the tick then found a recent arrival and a normal count.
A trace showed a tick of 4.08 s with 171 arrivals and no silence. In that run the ceiling began by chance, because the next tick was 20 ms long and empty.

**Wrong guess.** That the traffic was [too young](ceiling-misses-young-traffic.md). Its steady rate was 250 a second, far over the least. Those earlier runs may have had this cause too.

**Fix.** Requests that are read between a pause of over a second and the next tick no longer end the gap for that tick. Two runs then had 1.02, and `AbortedDrillTest`, which now demands the bound, passed four of four.

**Test.** `CeilingTest.norIsOneThatEndsWithRequestsAndNotWithATick` sent 5,000 a second before the fix, against a limit of 2,400. The older cases all ticked first.
