# A gateway that cannot refuse fast enough

**Found by** reading the design ([woken-gateway](../woken-gateway.md)).

**How it showed.** Callers of such a gateway get neither an answer nor a refusal.

**Cause.** Even a refusal unread costs CPU, and nothing sheds what is beyond that.

**Still open.** [One attempt](#an-attempt-to-stop-reading-the-ration) failed. The test sends 62,000 requests a second to a gateway that runs for a twentieth of the time, which leaves one I/O thread 0.8 µs for each. A refusal unread
[takes 2 to 2.5](../woken-gateway.md), so that thread must leave over half unanswered. More threads would only move the limit. Shedding could choose who gets no answer, and bound the lag; [hanging up under load](../saturated-gateway.md) was tried for that, and withdrawn.

**Test.** [The script](../../harness/finds/load-K14-gateway-falls-behind/run) gives one gateway a twentieth of its CPU for 10 s, at 60% of capacity, with callers
who do not back off. That is half of what the matrix leaves it, and stands for a flood that one machine cannot send. It shows the silence, not that the lag has
no bound.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: 86% of the attempts from the fault's fourth to its eighth second got no
answer. The control was not run.

A later run on 5 cores of a busy machine, at a set rate of 31,000 a second, also left 86% without an answer. Goodput was at 88% five seconds after the fault, and then fell again. That run cannot tell a lasting collapse from a full machine, since its p99 had reached
219 ms before the fault.

## An attempt to stop reading the ration

Nothing of it was kept. A gateway that is behind still reads and books 500 late requests a second (`Lateness`), however little CPU it has. The attempt stopped that once the loop had been late for 300 ms and
the request had waited as long. Each figure is one run of the script, on 4 cores of a busy machine.

| Requests a second | CPU for each | Without an answer, as it is | With the attempt | The fault's checkouts that finished, as it is and with the attempt |
|--:|--:|--:|--:|--:|
| 6,000 | 8 µs | 0.02% | 0% | 15%, 21% |
| 12,000 | 4 µs | 25%, 40% | 44% | 2%, 2% |

So the ration is not the cause: the gateway keeps up at the lower rate with it, and falls behind at the higher without it. The small gain at 6,000 is within the noise, and the callers concerned would lose their tickets.

**The silence did not outlast its trigger.** In all five runs goodput was back 0.1 s after the fault. The cluster had CPU to spare, so this does not explain the relapse at 31,000 a second.
