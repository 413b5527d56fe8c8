# Slow refusals near capacity

**Found by** the fault matrix and the audit ([final-runs-0.4.0](final-runs-0.4.0.md#the-matrix)).

**How it showed.** The p99 of refusals was 100 to 1,662 ms: near capacity, after all nodes were killed, while nodes were added, and for waiters whom a fault
outlasted.

**Cause.** In this run 96% of the slow refusals were `unread`, from gateways that had just started on a full machine.

**Still open.** No fix was tried with this test.

**Test.** [The script](../harness/finds/load-K22-slow-refusals/run) crashes the gateways, and later all nodes, at 85% of capacity. It adds no nodes, and has no
waiters.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: 92 ms after the gateways' crash, and 158 ms after that of all. The control
was not run.
