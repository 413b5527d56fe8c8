# A test gave a new HTTP client 200 ms to dial

**Found by** a model-run review of new tests for races.

**How it showed.** With a peer that takes 250 ms over each new connection, `SilentNetworkTest.callsLeaveEachConnectionThatHasGoneSilent` failed 2 times of 2. It was never seen to fail by itself.

**Cause.** One timeout served both the calls that must meet silence and those that must dial and be answered.

**Fix.** The call after three silent ones has 30 s. The test still needs three answers from eleven calls. Beside the slow peer it passed 3 times of 3.

## From the same review

These were read, and did not fail when each replica's loop was stalled for 700 ms about every 2 s.

| Test | It assumed | Now |
|---|---|---|
| `MarkTest.theArchivesMarkCoversEveryWriteOfItsLog` | That no election makes it repeat a write | It keeps its leader. |
| `TokenFloorTest.aLeaderWhoseViewLacksTheRemovalHearsOfItFromItsVoters` | That followers take a new view before the next write | `TestReplica.follow` waits for that. |

`RollTest` and `SignInTest` each repeat a step that a slow machine can spoil. Their timeouts only interrupted the thread, which ends neither a socket's read nor a `join`. A broken product would have hung the build. They now time out from another thread.
