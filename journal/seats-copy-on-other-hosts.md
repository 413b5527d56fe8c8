# Open: a copy that runs on other hosts is taken for the original

**Found by** the developer of [the check for copies](seats-folder-takes-map-of-its-copy.md), as what it leaves.

**How it shows.** The cluster is stopped. A copy of the store host's folder is started on that host, with the same ports. The gateway's host starts its original folder, and serves from the copy.
When the copy is thrown away, what it has confirmed is gone.

**Why it is not fixed.** Up to the moment when one of the two folders is thrown away, these are the very steps of moving a host's folder to a larger disk, which must work.
The script's `--control` is that move: it differs only in which folder is started last. So no rule can refuse the one and allow the other.
Considered and dropped: refusing a copy while its original still exists. That is just when a careful operator tries the new disk.
Starting the original again afterwards is the rollback of all of a group's disks, which [other groups notice](record-K1-rollback-never-noticed.md) if they have not gone back too.

**Test.** `harness/finds/seats-copy-on-other-hosts/run`, which is expected to fail.
