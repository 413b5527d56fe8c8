# Long deadlines are refused in a third stall

**Found by** [the outside audit](../audit-0.4.0.md), and first listed with [K28](load-K28-callers-who-obey-are-refused.md).

**How it showed.** Callers with the client's 21 s meet stalls of 4, 1 and 10 s. In the last, 85.0 and 88.6% were served, in two runs at 400 requests a second on four busy cores. The refusal that was looked at came at once, 7 s into the stall.

**Cause.** A request waits only if its deadline covers the queue ahead plus 10 s. Why that queue was so long was not traced. The audit's own row, which allows for the recent faults, broke too.

**Still open.** No fix was tried. [The script](../../harness/finds/load-long-deadlines-refused/run) judges the audit's record by [its first rule](checkers-made-strict.md), which leaves out no deadline over 11 s. Its control was not run.
