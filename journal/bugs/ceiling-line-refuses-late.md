# The line for the ceiling held the late refusals

**Found by** sorting the outside audit's record by round, code and moment of sending. The audit passed on 7c0eb959, with a worst p99 of 75 ms, but 135 of its refusals were 504s at the deadline. With the first two fixes below and another seed, `kill-all` and `blackout` had the p99 of 1.9 s that earlier runs had shown.

**Causes.** Nearly all were first attempts, sent while a ceiling would be on. Each cause was then shown in a simulation.

| In the audit | Cause | Fix | Test in `SpareTest` |
|---|---|---|---|
| 90, sent up to 0.5 s before the next fault | Unmarked retries kept the line full. Its room follows the demand and not the tokens, so the wait was 0.5 s and not 0.2. A fault finds all of them too old to refuse. | While over a sixth are turned away, the line holds 40 ms of tokens (`Overflow`). It serves as many as before. | `aSurgeThatAStallFindsUnderTheCeilingIsRefusedInTime` |
| 33, sent as cold nodes opened | A request that left the line late, and met a full route, joined its path's queue. Queues got tokens only when the line was empty, which it never was. So it expired beside an open path. | One with under a second left goes before the line. | `whoeverAHiccupTurnsBackUnderTheCeilingIsServedBeforeNewcomers` |
| The 1.9 s: 59 and 70, sent in a gateway's first 0.2 s | The gateway opened before the nodes behind it answered. It empties its lines of those who have been there for 40 ms, and are under 80 ms old. A cold one reads requests 40 ms late or more, so nobody was both. | With 8 calls out and no answer for 80 ms, or ever, a short deadline is refused and joins no line. | `aServerThatOpensInAStallRefusesInTime` |

**Wrong guesses,** judged on 161 seeds of `AmplificationTest.holdsWhenGatewaysAreRestartedAfterAnotherFault`:

- Sizing the long line by the tokens too. They lag when a balancer moves traffic, and a handover refused 35.
- Shortening it whenever more are turned away than find it empty. Slots keep it full too, and five seeds served only 96.6 to 97.9% of new checkouts at once.

Seed 24 had exactly 1.2x before, and 1.202x with the short line. When the ceiling of marked callers ended before that of the others, those left in the line took the others' tokens on top of the slots. They are now charged to the spare. That seed has 1.2x again, and seed 140 fell from 1.201x to 1.195x.
Seed 55 has 1.269x with and without these changes, at the end of a 10 s hold of the callers' link. Its unmarked callers are too few for a ceiling, and 318 of their copies came at once. A ceiling from 6 a second still left 1.215x, and was not kept. `OpenAmplificationTest` has the case.

**Cost.** In a lasting surge under the ceiling, a caller is refused at once who might have been served after half a second. Another is served in its place. A new gateway refuses, until its first answer, those with short deadlines who would have waited for a token.

**Left.** A fault that comes in the first second or so of a surge, or while the line is full and few are turned away, [still finds it long](closes-in-line-refused-late.md). So the first fix did not end the audit's 90: the second run had 91, with under a tenth turned away and a wait of 0.75 s. The audit does not count them, since they were sent before the fault.
