# Replacing a leader quickly, and only when it helps

## The problem

A lost leader should cost well under a second. But with hundreds of processes on one machine, pauses of 100-200 ms are normal, and a slow leader answers its heartbeats
on time while its callers wait.

## Decisions

**Timeouts run on a clock that stops when the process does.** Each tick adds at most 100 ms to it. A replica that wakes from a pause therefore reads its sockets before it
concludes anything, and a pause of the whole machine causes no election. That leaves only the leader's pauses to allow for: 400 ms covers one heartbeat and a 250 ms pause.
The two followers wait 400 and 500 ms by rank, not at random, so the usual election has no split vote. In `experiments/raft-vs-jraft`, 19 kills and freezes of
the leader each cost 462-538 ms (before ticks became irregular; see below).

**The leader's disk is not on the critical path.** Any two syncs commit an entry, so a stalled leader keeps serving from its followers' disks while it arranges a handover.

**Slowness is relative.** Each reply carries the follower's own delay. The leader hands over when it is 25 ms plus four times worse, for 400 ms. A disk that is slow for all
three moves nothing, and neither does load: the loop's own CPU time and the leader's apply queue are left out, because they would follow the leadership.

## What failed

The first three were found in virtual time by `SingleFaultTest`, which asks what each fault costs. The random simulation had passed, since it asks only for recovery in the end.

| Symptom | Cause | Change |
|---|---|---|
| A handover took about 320-370 ms in 8 of 20 runs. | The old leader's next heartbeat made its heir call off the pre-vote. | An invited pre-vote survives heartbeats. |
| With 300 ms round trips, one run in ten had no leader after 10 s. | Two equal candidates granted each other's pre-votes and split the vote, again and again. | Between equals, only the higher rank is granted. Backing off after a grant was rejected: a replica that can send but not hear would hold the others back for ever. |
| A leader that could not hear took 980 ms to replace. | It invites a follower by what it last heard, which may be the one that is behind. | A replica that is asked by a worse candidate stands itself. |
| A leader held to 10% of a CPU never handed over. | We measured starvation as the lateness of a 50 ms tick. The quota's period was 50 ms too, so the tick fell into step and was always on time. | Ticks come at random intervals of 25-75 ms, and lateness counts three times, as it does for a write. |

The last was a real drill: `tiny`, 1,500 checkouts/s, the leader starved for 6 s. Refused attempts fell from 3,312 to 270, in one run each.

## On real processes

One drill on `tiny` at 2,500 checkouts/s, with 150,000 earlier checkouts, on a busy shared machine. The log's retention was cut to two segments, so that the rebuild needed a
snapshot. All five promises held, and every checkout that met a fault finished.

| Fault | What the replicas did | Recovery after the fault's end |
|---|---|--:|
| A follower's disk emptied | Fetched and installed a snapshot in 2.0 s; goodput did not move | 0.1 s |
| The leader's disk full for 4 s | New leader 0.48 s after the first failed write; the old one wrote again by itself | 0.1 s |
| The leader's syncs stalled for 4 s | Handed over | 0.1 s |
| The leader frozen for 4 s | Elected another | 0.1 s |
| Power loss on all three | Each cut off a torn write; a leader 0.17 s after the last had started | 2.2 s |

That snapshot was small. The cap of 64 MiB/s on transfers is a guess that has not been tried on gigabytes or near capacity.
