# Callers who do as they are told are refused

**Found by** [the outside audit](../audit-0.4.0.md).

**How it showed.** After all nodes were killed, 77.5% of the callers who came when told, without a ticket, were let in. In a third stall, 84.3% of those with
long deadlines were served.

**Cause.** Not known.

**Still open.** No fix was tried with this test.

**Test.** [The script](../../harness/finds/load-K28-callers-who-obey-are-refused/run) runs the first of those, and the long deadlines have [their own](load-long-deadlines-refused.md). It needs Python's
`h2`.

**Runs.** **No run has reached a verdict, so this script has not shown the bug.** One lacked `h2`. In two, the audit could not start its cluster: it moves the
folder to a loop disk after `init`, which `up` takes for a copy. Without loop disks, on 4 cores: the long deadlines were 86.3% served, but the audit called that
void because its generator was late; and `kill-all` alone gave the other check nothing to judge, so that part needs other rounds. The control was not run.
