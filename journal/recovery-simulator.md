# A simulator for recovery

## The problem

About 110 of the 589 bugs on record concern rollback, backup or the archive. Raft and the control group each had a simulation, but the control group's had only a model of the store's doubt, and Raft's had none.
The real rules lay in `Probation`, between the filter of requests and the status page. They read other groups' verdicts from that page's `Map<String, Object>`, drew from `SecureRandom`, and started threads. So their tests needed real clocks and elections, and could not be replayed.

## The design

The package `store.trust` has the rules, and `Probation` only filters requests. `Trust` is given its clock, chance, files and executor, and reads a typed `Agreement`. No rule changed in the move.

`RecoverySimulationTest` runs three replicas with the real Raft core, `Trust`, watermarks and node agents, a real control node, and the real marks in an archive in memory. A caller remembers watermarks.
A run has 5 to 30 faults: kills, pauses, cuts, lost messages, a slow or dead archive, and two or three disks going back, with or without their watermarks and the control node's disk. An operator accepts losses.

The judge knows every history, and nothing of the rules. It requires that:

1. no payment is acknowledged in a history that lacks a write known to a witness which the group must await;
2. what a later witness knows is noticed in the end;
3. no loss is reported unless a write is missing that no acceptance has given up;
4. the group serves again, or a replica names its obstacle.

| Option | Why not |
|---|---|
| The whole `Replica` in virtual time | RocksDB and six threads would have to be simulated, and the store is about to be rebuilt. |
| The real rules inside the control group's simulation | Its store groups have no logs, and the rules are about logs. |

## Results

A run takes about 50 ms of CPU. Of 12,000 seeds, 10,494 had a rollback and 7,693 an acceptance; one ended at an obstacle, and none broke a promise. It finds all of nine planted bugs, one of them in the control group.

It found one real bug, in 6 of the first 5,000 seeds. If an acceptance was itself rolled back, and the replicas still learned its term, the next acceptance made no new leap. A witness of the writes in between then stopped the group again. A leap now lasts a minute by the clock.
Tying it to the starts that a replica has heard would need no clock. But a term also jumps when a peer hears a witness, and a replica that is rejoining would have caused leap after leap.

Two other kinds of failure were the simulation's own. It delivered messages to a later run of their receiver, which gave two leaders in a term that was held twice; a connection ends with its process. And it answered for an entry after its leader had been deposed.

## What it leaves out

Other groups as witnesses, snapshots, a control group of three, machines that go back with their memory, and the archive's log and bases. The replica's own joining of these parts is repeated in `SimulatedReplica`, in about 20 lines, so a mistake there is left to `WatermarkTest` and `MarkTest`.
