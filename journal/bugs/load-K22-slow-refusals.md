# Slow refusals near capacity

**Found by** the fault matrix and the audit ([final-runs-0.4.0](../final-runs-0.4.0.md#the-matrix)).

**How it showed.** The p99 of refusals was 100 to 1,662 ms: near capacity, after all nodes were killed, while nodes were added, and for waiters whom a fault
outlasted.

**Cause.** In this run 96% of the slow refusals were `unread`, from gateways that had just started on a full machine.

**Still open.** One cause is fixed: [requests without prices](late-refusal-for-prices.md) were refused after a second or more. No fix was built for the other, [the cold gateway](#the-cold-gateway).

**Test.** [The script](../../harness/finds/load-K22-slow-refusals/run) crashes the gateways, and later all nodes, at 85% of capacity. It adds no nodes, and has no
waiters.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: 92 ms after the gateways' crash, and 158 ms after that of all. The control
was not run.

## The cold gateway

With that fix, the audit's `mixed-disks` and `silence-in-growth` keep the p99. `tier-crashes`, `kill-all` and `blackout` do not: 168 ms, 806 ms and 356 ms, on 5 cores of a busy machine, where the audit asks for 8 free ones.

Nearly all of their slow refusals are the gateway's own, in the first two seconds after its port opens. Its threads were sampled in one `kill-all`. From then on its loop ran for 30% of the time, waited for a CPU for 60%, and hardly slept.
In `blackout` the limit of 3 s had ended the rehearsals after 1,017 and 1,356 of 10,000 requests. So these requests wait in their sockets for a loop that is cold and short of CPU, and in no queue of ours.
A longer rehearsal and a higher priority [have been tried](../cpu-priority.md#gateways-before-inner-tiers).

A few refunds in each round got `order_not_settled` after 100 to 300 ms. That refusal is the store's answer, so it takes as long as a commit does. They were at most 0.3% of the refusals.
