# The outside audit could not start its cluster

**Found by** a run of the audit.

**How it showed.** As root, every run was void after 2 s: `up` said that the folder was a copy.

**Cause.** The audit made the folder with `init` and then moved it to a loop disk. [A copied folder no longer founds a cluster](record-K4-copied-folder-founds-again.md), and a move between disks is a copy.

**Fix.** It makes the folder on that disk. Its probe of a bad top-up also used a prefixed id, [which is now valid](edge-top-up-of-prefixed-id.md), and uses an empty one.

**Test.** The audit itself. CI does not run it, which is why this went unnoticed.

**Cost.** None.

**The run after it** (421c4a8c, default rounds, 8 cores of a busy machine, 450,242 requests) failed on one row. No write was lost, doubled or falsely refused, and
amplification, expired work and recovery within 15 s held. The p99 of refusals broke in 3 rounds of 17: 1,502 ms in `kill-all`, 1,224 ms in `blackout` and 511 ms in `rotten-disks`.
The default run of 0.4.0 broke it in one round of 16, so the new wait of a restarted group for the others was suspected. It does not itself refuse slowly: a group that was kept waiting refused 40 single requests in 8 to 27 ms each,
on four busy cores. After two cold starts the wait lasted 0.45 and 0.67 s. The audit was not run again without the wait, so an indirect part under load is not ruled out.
