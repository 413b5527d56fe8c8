# Damaged objects of the continuous backup

## The problem

Model-run outside tests found that one empty piece [stopped all further bases](bugs/public-empty-piece-stops-bases.md), and that nobody noticed [a damaged chunk](bugs/ops-damaged-log-object-goes-unnoticed.md). Reading the code for more of that kind gave these:

| Object | What it did | Now |
|---|---|---|
| A piece with wrong bytes | Every later base listed it again, since only its first byte was read. | A piece is read whole before a new base lists it. |
| An empty or unreadable piece, base or last chunk | The error passed for an outage, so the step was repeated for ever. | If it fails twice while the archive answers a listing, it counts as damaged. |
| A wrong view, or a name of a folder that is not empty | The upload under that name failed for ever, and with it the log. | It is deleted and written again. The name says what its bytes are, so nothing is lost. |
| An object far larger than it should be | It was read into the heap before it was checked. | Beyond 6 MiB it is checked as a stream first. |

The rule that two failures mean damage can be wrong, as when S3 throttles. So only the leader's shipping uses it, where the price is a needless base. `restore` and `accept-loss` do not, since they would give up writes.

## Finding damage

| Option | Verdict |
|---|---|
| Read the log since the last base after each election | Rejected earlier: up to 43,000 objects, with no log shipped meanwhile. |
| Read each object once, after its upload | Not built. It misses what happens later, such as an interrupted copy of the bucket. |
| Compare sizes or ETags in a listing | Not built. Names have no size, and a folder has no ETag. |
| **Read it all again and again, slowly, on a thread of its own** | Chosen. |

A pass reads the chunks since the last base, newest first, their views, and that base. It takes at most 10 objects and 8 MiB a second, and then rests for twice as long and 10 s.
So it averages at most 3.3 requests a second for a group. A whole day's log takes 72 minutes, and damage waits for at most about 3.6 hours (calculated, not measured).
Older bases and their logs were not read at first, since that is seven times the work and nothing can mend them. [Each pass now takes one of them](bugs/backup-older-objects-rot-unseen.md), which doubles that wait.

## Mending

Any damage forces a base, after which new times do not depend on the object. Until that is there, the lag counts from the damage.
If the local log still has a damaged chunk's entries, the leader also sends a twin, which restores already knew from deposed leaders. That brings back the times between the damage and the new base.
Writing the chunk again under its own name was the first idea. It needs the timeline's byte count at that chunk, which only its neighbours know.

A deleted chunk gets no twin, since its name, with its times and its view, went with it. A damaged piece is not replaced either, so the times from its base to the next stay lost.

## What it costs

A base now downloads the pieces that it keeps. A base is due only after as much log as its own size, or a day, so that is no more than the log's upload, or one state a day. This was not measured at size.
