# The line for the ceiling held some of the late refusals

The fixes here are shown only in simulation. On a busy machine [the audit fails with and without them](#runs-of-the-audit).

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

## Runs of the audit

All ran on 8 cores that other work also used, at load averages of 55 to 165 on 32 cores. 7c0eb959 has none of the fixes, and 2e489b989 has the two above.
f1a91689b and 27954f441 also refuse at once while nothing answers (`SpareTest.aServerThatOpensInAStallRefusesInTime`).
A model-run check made the last seven runs in turn. An idle cluster shared the cores in the last five.

Each cell has the refusals' p99 in ms, and then the recovery in seconds. "None" means that the round ended without it.

| Commit | Seed | Rounds | `tier-crashes` | `kill-all` | `blackout` | Closes over 15 s | Verdict |
|---|---|---|---|---|---|---|---|
| 7c0eb959 | 1 | all | 60, 2.8 | 70, 6.9 | 75, 6.0 | 0 | passed |
| 2e489b989 | 2 | all | 81, 0.2 | 1,870, 7.1 | 1,869, 6.4 | 0 | failed |
| f1a91689b | 2 | all | 217, 0.7 | 236, 12.9 | 1,182, 11.4 | 9 | failed |
| 7c0eb959 | 2 | these | 285, 15.0 | 1,811, none | 1,091, none | 22 | failed |
| 27954f441 | 2 | these | 390, 11.7 | 607, none | 618, none | 30 | failed |
| 7c0eb959 | 2 | these | 952, none | 508, none | 942, none | 29 | failed |
| 27954f441 | 2 | these | 514, none | 677, none | 1,337, none | 40 | failed |
| 7c0eb959 | 2 | these | 184, 4.7 | 1,886, 9.4 | 1,860, 9.6 | 0 | failed |
| 27954f441 | 2 | these | 228, 7.6 | 1,409, none | 1,863, 10.4 | 8 | failed |
| 7c0eb959 | 2 | these | 74, 2.7 | 1,601, 15.9 | 1,395, 9.6 | 0 | void |

On f1a91689b a second cluster was under load during `blackout` and `rotten-disks`, which had 1,482 ms and no recovery.
The first two runs of 27954f441 had 1.21x and 1.29x at the gateways, in three windows that the audit judged void. 7c0eb959 had no such window.

So the failure is older than the fixes. These runs are too noisy to show a gain or a loss, and none was made on quiet cores.

**What is still late.** In `kill-all` on f1a91689b, 449 of 454 slow refusals were sent in the first 0.5 s after the cold gateways opened.
Of those, 382 took 0.10 to 0.24 s, which alone breaks the p99, and 67 were refused at their deadline.
A guess, not tested: those 67 were read over 80 ms late, and so still joined the line.
