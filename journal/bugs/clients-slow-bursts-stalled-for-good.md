# A slow service had most of every burst refused

**Found.** A model-run outside test sent bursts of 100 calls to a healthy method that takes 1 s. 57 to 59 of each were refused, in the 15th burst as in the second.

**Cause.** Each burst looked like a stall. Its first answer wrote off all its calls, so the gate never timed one.

**Fix.** In a `Door` or `Route`, the calls of a stall are timed if no other call was since the stall before. A real stall has quick answers before it, and so
teaches nothing. The gateway's gates are as they were: its tiers are known to be quick.

**Test.** `DoorTest.aServiceThatIsAlwaysSlowIsLearnedFromItsBursts`. Seen to fail on the old code.

**Cost.** A dependency that stalls twice with no answer to a new call between is noticed later the third time. Still open: a method that answers all its calls
together once a second cannot be told from repeated stalls.
