# `NetworkFaultsTest` failed by chance

**Found by** [a review of the tests](tests-made-strict.md). The record of the run that failed was not kept, so which of these it met is not known.

**How it showed.** Its two scenarios were run as drills, five times each, on two cores of a busy machine. The first passed four times, and the second never.

| Cause | Runs | Now |
|---|--:|---|
| `warm_checkouts` counted checkouts that were under way as the first fault began. Of 440, it allows four to be lost, which is 18 ms of traffic. The hold left 3, 4 and 7 unapplied in three runs. | 1 | Not fixed. |
| Refusals went on for over 10 s after the last fault, most likely by the gateway's hold. The seed has a burst at 23 s, where goodput was 90% even on four cores. A dip restarts the 10 s of proof, which voids the first fault's recovery. | 3 | Not seen since e28386d4, which sizes holds by their window. |
| The p99 of refusals was 113 to 127 ms. The first run above had this too. | 3 | Not fixed. Not seen on four cores. |

**Tried and undone.** The checker was made to leave out a checkout that had no answer as the first fault began, and was at most 250 ms old. Each scenario then passed three of three drills on four cores.
A second reader found that less strict than the promise, which counts every checkout before the first fault. The limits are as they were, and the second scenario is now [a script](load-faults-on-callers-link-fail-by-chance.md).
