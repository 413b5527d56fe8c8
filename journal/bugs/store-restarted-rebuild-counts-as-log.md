# A replica forgot that it had started empty

**Found by:** The Raft simulation, [which left it as a limit](../quorums.md#an-empty-disk-that-has-taken-part-of-the-log). A model-run review of the journal listed it as a loss.

**How it showed:** A and B hold writes that C lacks. A is emptied, takes part of the log, and restarts. B is emptied. The shard should stop.
On real processes it elected a leader, and none of the last 20 acknowledged checkouts could be read (`harness/finds/store-restarted-rebuild-counts-as-log`).

## Cause

`Rejoin` judged by the log at the start, and kept the result in memory. After a restart, part of a log passed for a whole one.

## Fix

The ballot says that the log is being rebuilt. That is written before the first entry, and no snapshot is asked for until it is durable. It is cleared once the floor is on the disk, and the replica has caught up when that is durable too.
A replica that starts with the note is treated as an empty one: it has no say until it hears a leader, or peers with logs intersect every quorum.

Founders of a new group write no note. Otherwise a power cut just after the founding could look like two lost disks.
Storing the floor was rejected on paper: its only holder may lose an unsynced entry in a crash, so the floor must be free to sink.

**Test:** `EmptyVoterTest.norDoesItCountAfterARestart`; 14 cases of that class failed before. `FileLogModelTest` covers the record.

**Cost:** Two more syncs in a rebuild. The ballot's record has a payload of one byte meanwhile, which earlier releases ignore.
If two emptied replicas both restart while the third is rebuilding them, and it no longer leads, the shard now stops, as it does when they are still empty.

## A founder that came late

C misses the founding, takes part of the log, and restarts. B is emptied. Only one disk was lost, and the shard used to go on. With the note it stopped, and lost nothing.
Seed 2229 of `MembershipSimulationTest` found this, and `LateFounderTest` plays it step by step.

The replicas cannot safely do better. Take another history: B and C acknowledged writes that A lacks, C was emptied and took the same part of the log, and then B was emptied.
All three disks are the same in both, and in the second, going on loses those writes. Only C's past differs, and an emptied disk keeps no trace of it.
That C may begin a group proves nothing either: it takes that from its view of the cluster, which can say "founding" after the first writes.

One fix was tried and not kept: an empty log whose ballot has a vote, and no note, is a founder's. With C cut off one message sooner, before it votes, the shard stopped as before. It also let an empty copy from that moment count as a log.

**The fix is not to get there.** A group's first entry commits only once so many voters hold it that the group outlives one lost disk: all of three, or four of five. The first election needs as many, so this prolongs the founding by a round trip, and adds no state.
Until then nothing is acknowledged and the cluster counts the group as founding, so empty disks may begin it anew. A founder that dies for good in that round trip now holds the group up, like one that died just before. An operator's word that it is lost excuses it.
A leader that knows of a commit, or has a command in its log, never waits.
My first form held back serving and not the commit. A later leader of an idle group could then not tell that it had begun, and waited for a dead third replica: `ReplicaTest` caught that.

The simulation had taken no second disk while such a founder caught up. It does again.
With the first writes a moment later, none of its 1,000 seeds found the planted bug "never asks again" any more. `LostFloorTest` now plays that case, and must find it in 20 seeds.
