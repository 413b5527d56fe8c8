# Snapshots that resume

## The problem

A reading of `5835c905` said that a large replica could never be rebuilt under load. A transfer deleted everything after any failure, and the leader
kept only 4 GiB of log meanwhile, so a transfer that took longer was followed by another whole one. Both faults were then seen with real processes.

`bench/rebuild/run` fills one group with checkouts, empties a follower, and rebuilds it under load while a fault comes every 4 s. For the cut log, both
builds had three constants scaled down: a pace of 8 MiB/s, segments of 1 MiB, and 32 of them kept at most.

All six nodes and the load shared four cores of an AMD EPYC, in most runs with builds or a second cluster too. So the times are rough, and the builds did not
take turns. The old build was run once in each row. *Received* is all that the follower read from its sockets, log included.

| Limits | Faults | Build | State, MiB | Checkouts/s | Rebuilt after | Received, MiB |
|---|---|---|--:|--:|---|--:|
| Real | None | Old | 526 | 1,445 | 13 s | 575 |
| | | New | 506 | 1,346 | 14 s | 750 |
| Real | The receiver is killed | Old | 528 | 1,392 | **Not in 60 s**, 11 kills | 1,677 |
| | | New | 513, 501, 536 | 1,482, 1,509, 1,392 | 24, 23, 26 s; 4, 4, 5 kills | 771, 772, 790 |
| Real | The leader is killed | New | 527, 515 | 330, 903 | 24, 32 s; 4, 6 kills | 606, 766 |
| Real | In turn: the receiver killed, the leader paused, the leader killed | New | 527 | 1,041 | 25 s, 4 faults | 775 |
| Scaled | None | Old | 257 | 1,877 | **Not in 130 s**: it installed three, and was fetching a fourth | 921 |
| | | New | 259 | 2,927 | 46 s: rounds of 261 and 56 MiB | 334 |

The first two old rows ended at `/readyz`, and the others only once the follower had caught up. Without faults the new build's snapshot was 508 MiB. The rest is
about the size of the leader's log, which by a reading of `Follower` is streamed from its base, though the snapshot covers it.

After one run of four rebuilds, the other two states were destroyed and rebuilt from the new one. All 1,477,054 acknowledged orders were listed. The scaled run
did not get through that check, for the reason under *What went wrong*.

## Options

Only the last was built. The others were rejected by argument, and have no numbers.

| Option | Verdict |
|---|---|
| Keep more log | Moves the day on which it fails, and does nothing for interruptions. |
| Keep the source's checkpoint, and resume by offset | It pins files that merges have replaced, is lost when the source restarts, and only gets older while the log is cut. |
| A manifest with a digest for each file | The source would read its whole state before the first byte. A file of several GB would be all or nothing. An old peer would need a second protocol. |
| Match journal bytes by position, across sources | It saves the link but not the disk, since replicas cut their files at different places and the bytes must be copied. Tables and runs would still differ. |
| **The receiver offers the digest of what it holds at the place that it asks for** | Chosen. |

The source answers with "the same", or with the bytes. So no record of progress has to survive a crash: a torn tail, a flipped bit, a growing journal and another
replica's `000012.sst` are all just blocks that differ. A source of `5835c905` ignores the new fields and sends the bytes, and such a receiver never sets them. Both
directions were run against that build, with no write lost of 1,200 looked up. Only one line serves an old source: a file that is not listed is asked for its name.

## What each part gains

- **Kept files** end the restart from nothing: the second row above. The last of five rounds fetched 56 MiB and kept 472.
- **Links to the replica's own files** make rounds converge after an install: the scaled row. Such a file is never written; if it differs, it is unlinked and fetched.
- **One source,** noted on disk, makes a change of leader free. Without it, 4 of 18 simulated cases fail.
- **Remembered digests and checks,** by inode, size and time of writing, spare later rounds a reading of the whole state. Not measured by itself.
- **Spans of 128 MiB** before blocks of 4 MiB. With blocks alone, a round over 2 TB would take 500,000 round trips, longer at 1 ms each than a leader keeps
  its log for a follower that fetches elsewhere (calculated). A file that differs costs one chunk more.

## What went wrong

- The first scaled run called the old build rebuilt after 49 s. `/readyz` passes after the first install, even if the log has been cut past it. That was [fixed later](bugs/store-ready-between-snapshots.md).
- The first load repeated refused batches, and checked writes by replaying them. After the leader's kills its rate fell to 0, while fresh checkouts were served;
  the likely cause is the gateway's budget for retries. Two rebuilds of that run had no load, and are left out above (24 s with mixed faults, 17 s with none).
  It now sends only new keys, and checks by listing orders.
- A failed write first freed its own file, and then looked whether the disk was full. It never was, so the rest would have stayed.
- A file that failed its check kept its remembered digest, and would have been linked and refused again until the scrub found it.
- A source's late check of a file could meet the next checkpoint half made under the same name, and take that for damage. Each checkpoint now has its own folder.
- Of 12 bugs planted by hand, the seeded test first missed three, all about late answers. Each now has a case of its own in `ResumeTest`.

## Limits

- Each end must stay up for as long as one reading of the files takes, since neither trusts what it knew before a start.
- A file that rots, with no write to it, after its check in this run of the process is left to the scrub, as it would be after the install.
- A group without a quorum waits up to 5 minutes for a silent source, to save hours of fetching.
- One chunk is in flight at a time, as before, so a link of 70 ms carries under 4 MiB/s (calculated).
