# Moves of the archive

## The problems

A model-run outside test found that a move [does not end the wait for a place that hangs](bugs/ops-hung-archive-outlasts-its-move.md), and that [nothing in the old place says that it is old](bugs/ops-rollback-across-archive-move.md).

## Calls that never return

| Option | Verdict |
|---|---|
| Fresh threads, locks and flags for each place | Rejected on paper. Six users of the archive would each need it, and each late call would need a guard: the old base's clean-up would delete the new base's scratch folder. |
| Interrupt the threads | Rejected on paper. A call that hangs in the kernel does not heed it. |
| A time limit for each call | Rejected on paper. A slow share would never take a large object, and each retry would leave another thread. |
| **Each call to a folder has its own thread, and its caller waits only while the place is in use** | Chosen. Every caller already copes with a failed call, and a late answer reaches nobody. |

It costs a thread's start for each call and each 64 KiB of a stream, which was not measured. No checkout makes such a call unless it needs archived history. A bucket's calls have time limits, and stay as they were.

## The signpost

Replicas leave an object in the old place that names the new one. A leader lists that folder whenever it reads the marks.

- **Copies.** The manual copies the old place into the new one twice, so a plain object would turn up in the new place too. Its folder is therefore named after the place that it speaks of.
- **A move back** adds a later object, which names the place itself. Deleting would not do, since the second copy brings the object back. The objects are numbered by place, because a view's version goes back with the machines.
- **A replica takes a signpost down** when it sees the move, or when it starts with a former place in a later view than the last that it ran with. Without the view's version, one current disk among old ones would take the rollback for a move back.
- **Follow or refuse.** A replica follows signposts only to read the group's mark, so that the loss is named. The old place then counts as down until the topology names the new one. Following for writes too would have put the archive where no topology says.

## What it cannot show

An old place that takes no write between the move and a rollback has no signpost. The outside test showed that: it kept the share frozen until the machine had gone back, and 20 of 20 keys paid again.
The old disks and the old place are then just as they would be had the machine died before the move, and neither names the new place, so no rule can tell the two apart. Only refusing to leave a place that is down would, and that is when a move is needed.
