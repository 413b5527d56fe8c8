# Continuous backup

## The problem

A restore forgot every payment since the last `backup`. The goal: losing every machine loses at most 10 s, and the archive never holds up a checkout.

## Where cuts come from

| Option | Verdict |
|---|---|
| Repeat `backup`'s cut every few seconds | Not built. Each takes a flush and new table files on every group, and 2 to 6 s. |
| One writer of cut objects, as format 4 first planned | Not built. It needs an election of its own, or the control group, which may be down while payments go on. It adds a round to the window, and says nothing that the logs do not. |
| **No cut objects: a time is a cut once every log has passed it** | Chosen. Leaders need no contact with each other, and any millisecond can be restored. |

An idle group's log would pass a time only with its tick after 30 s. So the shipper logs a tick before each round, at least 1 ms after the last entry, which also moves a time that a wrong clock has left in the future.
Rounds are 2 s apart. One second would halve the window and double the 43,200 objects a day for each group.

What is given up: a dead group stops all cuts, since nothing shows that its log in the archive is complete. That was [mended later](bugs/archive-dead-group-holds-back-restore.md).

## Which view goes with a cut

The restored control group must not know of a move or a removal that the data lacks, nor lack a group that the data has given slots to. Dating views by a wall clock would make that rest on clocks.
A field in each log entry would work, at the price of a format change. In its place a leader notes its log's last index when a view arrives, and ends a chunk there. A cut needs all groups' views to agree on the groups and their stages, and takes the oldest.
Entries that another leader proposed have no view, so no cut ends among them. That was [mended later](logged-views.md).

## Bases

A checkpoint used to hold up the applying thread for a flush, which is why `backup` takes it on a follower. Having followers ship bases would need them to agree on who does. So the leader takes it on the flushing thread, as scans do.
Pieces are matched by their SHA-256 against the last base's. That reads the whole state each time, but needs no rule for when two table files are the same. A new leader has other table files, so its first base is nearly whole.

Fetching all archived history makes a restore's time and disk follow the history. Leaving it makes the new cluster depend on objects under another identity, which an operator may well delete. So it is fetched unless `--leave-history` is given.

## Measured

Two groups and the generator on 3 cores, 4,000 checkouts a second for 20 s, with the archive in a folder on the stores' own disk. The rest of the machine was busy, at a load of about 60, so the latencies are rough. Runs alternated.
The window is the age of the latest time that both logs had passed, sampled five times a second.

| Archive | p50 (ms) | p99 (ms) | CPU for a checkout (µs) | Window: median, longest (s) |
|---|--:|--:|--:|--:|
| None | 11, 14, 14 | 76, 73, 66 | 553, 570, 562 | |
| Folder | 18, 20, 14 | 75, 104, 63 | 545, 561, 579 | 1.6, 2.1; 1.1, 2.1; 1.5, 2.2 |

No cost in CPU shows. The p50 was higher in two runs of three, which these runs cannot tell from noise. The log took 176 bytes a request. Restoring the last run's 117,605 requests to six replicas took 4.2 s.

With every process killed at once, 6 s after a growth and at about 200 checkouts a second, 1.7 s were lost. Another cluster was restored to the middle of a move, on three hosts at once, one of whose restores was killed three times.
A third went from two groups to one and back to two, and lost 0.5 s when killed. It was also restored to the last moment of the removed group's log.
Each time the books balanced, stock and sales added up, 600 keys from before the cut replayed, and up to 50 from after it were open.

Not measured: Amazon's S3, the peak rate, and a base of more than a few MB. The log is uploaded one 4 MiB chunk at a time, which at 100 ms each would carry 40 MiB/s for a group (calculated).

## Lost slots

`accept-loss` copies a group's lost slots again from their last holder, which keeps them for an hour. After that only a restore has them, and `accept-loss` [opens them empty](bugs/record-rollback-across-removal-strands-slots.md). Keeping them for good would mean that a growth frees no disk.
They could be taken from the source's state at the handover, rebuilt from the archive. That was [built later](slots-from-the-archive.md).
