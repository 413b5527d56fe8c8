# Changing members when no disk is trusted

## The problem

Under [the rejoin rule](rejoin-rule.md) a replica that starts must hear from both peers. So with one zone dead, restarting a survivor stopped its shard for good, and a
cold start with one machine missing served nothing. A seat could move only by losing its disk.

Raft can change members, but it assumes that a replica remembers them. Here a replica may come back with an old disk, and so with an old idea of whom it must ask.

## Options

| | For | Against |
|---|---|---|
| Stop waiting for a silent peer after a time | No change to the log | It is "ask one peer", which lost writes in 8 of 1,000 seeds |
| Let the cluster's map say who votes | One authority | The map can be stale, and must be changeable while groups are down |
| Raft's single-server change, moving through four voters | Well known; a move never has fewer than three voters | Quorums of three, in elections and in the commit path. And a change can commit on two disks, of which the one that is asked is neither |
| **Two or three voters, with a witness in between** | A quorum is always two, so elections and commits stay as they were | For two round trips of a move the group survives no failure |

Only the last was built, and later [made general](quorums.md). The third's flaw shows below, as the two bugs "in one step".

## The design

```
three voters  <->  two voters and a witness  <->  two voters
```

**Why a witness.** Let A and B be a pair, and add C in one entry. A and C can commit it, and then writes, while B has heard of none. A's disk is rolled back; it asks B, and both
agree that they are a pair. With a witness step, which needs both their disks, B sends A to C. Leaving is the mirror image: an entry that drops C may never have committed,
so it excuses nobody. The entry after it proves that it did, and no commit index has to be trusted.

**Why the latest membership that anybody reports is enough.** Every committed change is on both disks of a pair, and both were members before it. At most one is lost. So among the members of
any outdated membership, one reports a later one.

**A move needs no command.** The leader feeds every holder in the map, and seats the latest that keeps up. So there is no step at which a killed command leaves a group half changed.

**`replace` is a waiver, and is not stored.** It says that the survivors' disks are not old, which is true of one start only. With three voters it just excuses a report. With two, the survivor is in
every quorum, so it may elect itself with any partner, and opens its term with that membership.

**Why 30 s.** A vote-out has a price. If C was only cut off, and A fails just as C returns, B and C used to go on; now they wait for A. No rule gives both: if A and C may go on without
B's knowledge, then A on an old disk must not go on with B alone. 30 s outlasts a restart or a stall, and leaves half of the minute after which a survivor must be able to restart. It was not tuned.

**Finding the changes at a start.** Parsing up to 4 GiB of entries would take seconds. Recovery reads every byte anyway, so a change is an entry with a certain first byte. The committed one is kept with the lineage.

## What we had not expected

- **A replica without a vote must get only committed entries.** Otherwise its log can be the best, after the leader has crashed before its sync. It cannot stand, and it is everybody's floor.
- **That is not enough.** A new voter is sent entries before the one that promotes it, and can be left with the only copy of one while its log still calls it a witness. 30,000 seeds passed before
  a change elsewhere made seed 1,094 stop for good. Writes now wait while there is a witness, and the simulation crowds each change with writes. Even that found the old bug in none of 3,000 seeds, until it also cut the power in mid-change.
- **An empty disk must vote in a pair,** or one lost disk stops it.
- **The successor is not always there.** The first version paired a survivor only with the lost replica's successor. But hosts that are shut down a minute apart leave pairs behind, and after a cold start the successor may have no machine.
- **The return of the preferred leader,** also after 30 s, would have restarted the count of silence. It now waits until all voters answer.
- **A fenced holder can get a vote once more:** as the witness, when a voter is declared lost in that very round trip. It may hold commits, so it must be the partner.

## The simulation

Groups have 0.2 to 1.4 s of patience, so most faults vote somebody out. An operator moves and replaces replicas, half of the "lost" ones run on, and each machine hears of the map late.
50,000 seeds pass: 592,000 changes, 109,000 moves, 27,000 replacements (2,341 in a pair), 109,000 empty or old disks and 3,513 foreign ones.
The cuts of power came later, and with them 20,000 seeds pass.

Bugs are planted in a copy of the source, which the test compiles. With faults at random times, three of the first sixteen went unnoticed in 2,000 seeds. So faults are now aimed at the changes, and the judge checks a
replica as it rejoins, instead of waiting for the damage.

| Planted bug | Seeds that find it, of 3,000 |
|---|--:|
| A learner's copy counts | 2,595 |
| A fenced holder is taken back | 1,618 |
| A replica that starts believes its own membership | 1,185 |
| A replica without a vote stands | 379 |
| A learner gets what is not committed | 254 |
| An empty disk never votes, even in a pair | 169 |
| The membership goes with the log | 155 |
| A survivor's new partner is not put in the log | 128 |
| An overwritten change stays in force | 62 |
| A change does not wait for the last | 54 |
| A pair commits on the follower's disk alone | 13 |
| Writes go on while there is a witness | 8 |
| A learner gets its vote in one step | 8 |
| A witness need not report | 3 |
| A voter leaves in one step | 0; seed 8,306 does |
| A survivor passes over the witness | 0; seed 10,342 does |
| A change does not wait for the term's first entry | 0; seed 16,057 does |

The rarest show that a clean run is evidence and no proof. The test then tried a known seed for each bug first; now [all are found in the default seeds](bugs/simulations-miss-planted-bugs.md).

## On real processes

`experiments/voted-out/drill.yaml`: 15 nodes on one 8-core VM, 35,000 checkouts a second. A zone is killed for good, and a minute later each surviving zone's replicas are killed and launched.
All five promises held in each run. Seconds from the launch until goodput was back at 90%:

| Run | First zone | Second zone |
|---|--:|--:|
| 1 | 1.5 | 1.3 |
| 2 | 1.8 | 1.3 |
| 3, with 10 million past checkouts | 1.2 | 1.5 |

In these runs the survivor that stayed up took the lead, so nobody waited for the restarted one to apply its log. They predate the hold on writes. In run 1 the replica was out 30.0 s after the election, and both steps took 6 ms.

After a cold start of three hosts with one missing, which had held one of only two voters, the `replace` that `status` named had both shards serving in 2.3 s (one run).

## Not covered

- Two commands that give one generation to two addresses, on both sides of a partition, made two replicas with one number, until [versions of the map were agreed](bugs/record-K3-two-maps-one-version.md).
- A group whose leaders changed more often than every 30 s voted nobody out, and a replica with a full disk keeps its vote: see [what became of both](bugs/vote-out-across-leaders.md).
