# The outside audit could not start its cluster

**Found by** a run of the audit.

**How it showed.** As root, every run was void after 2 s: `up` said that the folder was a copy.

**Cause.** The audit made the folder with `init` and then moved it to a loop disk. [A copied folder no longer founds a cluster](record-K4-copied-folder-founds-again.md), and a move between disks is a copy.

**Fix.** It makes the folder on that disk. Its probe of a bad top-up also used a prefixed id, [which is now valid](edge-top-up-of-prefixed-id.md), and uses an empty one.

**Test.** The audit itself. CI does not run it, which is why this went unnoticed.

**Cost.** None.
