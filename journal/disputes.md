# Disputes

## The problem

Three replicas that all differed answered nobody, for good. A restart forgot that until the next scan, so any of them served for 30 s. Two that were wrong alike outvoted the right one. And digests left out the bars, the graces, the fence for all reservations and the order of revocations.
[One bug](bugs/record-late-captures-split-replicas.md) brought a shard there with two pauses.

## Which state goes on

These were weighed on paper.

| Option | Why not |
|---|---|
| The leader's | After the restart of an upgrade any replica may lead. A leader with bad memory would lose what it had forgotten. |
| That of the replica which gave the answers | 0.6.0 did not store who that was, and several may have. It remains the manual's last resort. |
| Any, if they differ only in history | A closed key is history too. A follower's segments also differ from the archive's, so they could never leave its disk. |
| A restore of the cluster | It stops the other shards, and draws a new token key. |
| **The log's** | |

The log has every acknowledged write, and applying now depends on nothing else. So a follower that has been disputed for 5 s makes a state from the log, beside its own, and then takes that. If its log has lost its beginning, it starts from the archive's last base before the replicas were last seen to agree.
Only followers do so. They then agree, and the usual vote upholds the leader or has it rebuilt. That needs no new message, and no leader replaces its state under its callers. A disputed leader asks for a scan as soon as a replica has a new state.

A first draft had a disputed leader hand over. It was dropped: without an archive, the operator must still be able to tell who gave the answers.

## Who counts as a witness

With deterministic applying, two replicas are wrong alike if one was copied from the other. So a copy says that it is one, until a scan has found all voters alike, and meanwhile it decides no difference. The note lies among the state's files, like that of a dispute, so both outlast a restart.

The price is that a difference which is found within a scan of a rebuild stops the shard until the log has decided. Before, one replica was outvoted, perhaps the right one.

## The archive's base

A leader that was wrong may have shipped a base, which a restore would then start from. So once a difference has ended, the leader ships another, unless the last one is from before the replicas last agreed. Making each base wait for a scan would have been exact, but leaves a new archive without one for half a minute or more.

## What digests cover

From format 8, a part of its own has the group's record and all rows that belong to no owner, but for a short list of what each replica keeps for itself. So new state counts without a line of code. Replicas of 0.6.0 never see that part, since they cannot run in format 8.

## What is left

- A wrong leader answers until the next comparison. To prevent that, every answer would have to wait until a follower had applied its entry and compared the result.
- Two replicas that come to the same wrong state independently still outvote the third, whose state is kept. That takes a second dependence on something outside the log, which `ReplayTest` looks for.
- Without an archive, a log that has been cut cannot decide. The operator then chooses a state.

## Tests

`ComparisonTest` plants two different faults, restarts all replicas, requires refusals, and then requires every key back, from the own log and from the archive. `VerdictTest` has the copies, and `DigestTest` the new part.
