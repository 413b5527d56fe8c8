# A rolling restart beside a dead group stops a healthy one

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** With another group down, the replicas of a group were restarted one at a time. At a later election it answered 503, with all replicas ready.

**Cause.** The restarts added up in `Restarts`, which only a comparison with every group cleared, so `Probation` doubted the group.

**Fix.** A leader that was elected without doubt has the whole history, whether or not it can compare. Every message now says whether its sender has doubt. A follower that has
caught up forgets the starts when a leader without doubt feeds it. Doubt is also taken over from any peer, so a restart cannot shed it. A leader of 0.4.0 says nothing, and counts as without doubt.

**Test.** `ProbationTest.restartsOfOneReplicaAtATimeDoNotAddUp`; `RestartsTest`, rewritten for the new rule. The first form of the test passed without the fix: it repeated its
request until the leadership had come round to the replica that started last.

**Cost.** One flag in the replicas' messages, sent only in doubt.

## The waits that stay

- **Two replicas down at once, beside a dead group.** The dead group may be the only one that heard of a lost write. Nothing on the group's own hosts can stand in for it, since a host can go back as a whole.
- **A listed growth target that is dead and seems empty.** Slots can move from the moment it is listed, and the map hears of that later. A source that went back to before a move also takes the target for empty,
  and would serve slots that it has given away. Only the target can tell the two apart.

`accept-loss` ends both.

## A send to a dead group witnessed nothing

**Found by** a reading of `Testimony`. Any send cleared the need for a witness, also one that could not arrive. With three groups and the next one dead, the first write after its death
was known to no other group until another write followed. Now a send whose stream has waited 300 ms for a receipt is followed by one to another group.
**Test:** `LostHistoryTest.aSendThatWaitsForADeadShardWitnessesNothing`. **Cost:** at most one more empty send at each pull while a stream is slow.
