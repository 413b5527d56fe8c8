# Whose data is this?

## The problem

A review of 0.3.0 gave one replica the data folder of a busier cluster. Its log was the longest, so it won the election, and both good replicas installed its snapshot. With
three empty folders a shard began again. A bit flipped in the leader's table file was copied to both followers. Each time every node said that it was ready. Raft's
"same index and term, same entry" holds within one history only, and nothing named the history.

## Options

| What identifies the data | Another cluster | Another life of the shard | A copy that ran on | Data of 0.3.0 |
|---|---|---|---|---|
| A cluster id in the folder | yes | no | no | Each folder would take the id of wherever it lies at the upgrade |
| That, and a random id from the shard's first entry | yes | only if it began empty | no: both have the id | The same |
| Random bits in the term | The logs no longer match, but the longer one still wins | | | no |
| **Labels, and a random entry at the head of every term** | yes | yes | yes | By samples of the log |

The second row was the plan. But once a shard can begin empty only once, nearly every "earlier life" is a copy: somebody restored three folders, and later one of the abandoned ones came back.
Every copy must hold an election before it can write, so a random opening entry marks each fork, much as timelines do in PostgreSQL. The first such entry is the shard's id for nothing.

The comparison lives in the rule for [rejoining](rejoin-rule.md), and nowhere else. A replica already says nothing until both peers have reported, so whoever sends entries or snapshots has passed it.
Labels are kept as well, since they name the cause, work before a file is opened, and catch three foreign folders that agree with each other.

## What we had not expected

- **A replica that refuses must not exit.** Its peers cannot start without its report, so one wrong volume would have stopped the shard at the next restart. It stays up and reports an empty disk.
- **The first command of a term is too late a mark.** A leader that has written nothing yet would accept a follower from a fork with the same term, and the follower would take its own entries for the leader's.
- **"No contradiction" is not enough for old data.** A busy foreign log and a quiet own one do not overlap at all. Two replicas with data must show a common entry. The price: an old replica that is very far behind at the upgrade is refused, and must be emptied.
- **Remembering that a shard has begun fails where nobody watches,** as under a supervisor. So it is the other way round: the first launch leaves a permit, and an empty folder without one never votes.
- **Wiping a damaged replica is the wrong repair.** It turns a bad block into a lost disk, and two bad blocks into a stopped shard. The log and the vote are kept, and only the state is replaced, by a snapshot that has been verified first.
  At a start it is the reverse: a replica that kept half of its folder would vote as if merely old, so both halves are set aside.

## The simulation

It now mounts disks of other groups, and of copies of its own group that ran on, and empties them only once the replica has refused them. It also fails if a replica ever refuses its own disk.

| | Seeds | Foreign disks refused | Seeds that fail |
|---|--:|--:|--:|
| As shipped | 2,000 | 2,532 | 0 |
| Reports say nothing of history | 300 | | 74, of which 7 first show as a lost acknowledged write |

## What was tried on real processes

`ForeignFolderTest` and `DamagedFolderTest` hold these.

| Given to a replica | Result |
|---|---|
| A busier cluster's folder | Refused; its log is unchanged; the other two take writes |
| Its own log with that cluster's state | Refused, naming the state |
| Another replica's folder; another shard's | Refused |
| Its own folder from a life that a restore had abandoned | Refused, by lineage |
| Three empty folders; two, and another shard's | No shard begins; `up` says why; all is there once the folders are back |
| At the upgrade, one of three old folders foreign and busier | Refused and left unlabelled; the others are labelled and give every old answer |
| No `log/`; no `state/`; a table file missing; a bit flipped in the log or in the lineage | Rebuilt at the start |
| A bit flipped in the leader's cold table file | Found by the scrub, and repaired |
| The same, met first by a look-up | Repaired, in the same process |
| The same, and then both followers replaced | All three end sound |
| A bit flipped in the leader's log, and a follower replaced | The leader drops that log and sends its state. In our first version it exited, and its next start would have been a second empty disk |
| Two empty folders | The shard waits and says why; a copy of the third without its label lets it go on |

Clusters written by 0.2.0 and by 0.3.0 were also upgraded in place, once each: all 60 keys replayed.

A log and a state from different times of one history are an old disk, which the simulation has always drawn.

## Not caught

- Three folders rolled back together are a valid shard. Only the other shards can tell.
- A cluster's folder copied before its first start can found each shard once more. The lineages differ, so the two cannot be mixed.
- Two bad blocks in different replicas are repaired, but three stop the shard, although each block has two good copies. The replicas' table files differ, so there is no repair by block.
- RocksDB's list of files is checked at a start and before a snapshot is sent, not by the scrub.
