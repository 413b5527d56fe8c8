# Judging expired work without trusting the node

`no_expired_work` says that no tier starts work more than 5 ms after the caller's deadline. A node cannot be its own
judge: the builds most likely to break the promise are those whose idea of the deadline is wrong. And the judge has to
survive `kill -9`, cost next to nothing at 80,000 requests a second, and work across machines.

## How the true deadline reaches a node

| Option | Why it was or was not taken |
|---|---|
| Ask the node's `Deadline` | `naive` has none and a build with relative deadlines has a wrong one. Both would pass. |
| Log every start, and join with the history afterwards | Exact, but a checkout makes seven starts: over half a million records a second at peak. Not built. |
| A header and a frame field for the harness | Puts harness code into production nodes. Not built. |
| **Write the deadline into the trace id** | Tiers already carry the id without reading it, so no policy can influence it. |

The stamp holds the sender's machine, the deadline in microseconds, the budget and the attempt's number
(`TraceStamp`). `WorkRecorder` compares it with the clock as each piece of work starts, and keeps only counts and the
first few offenders.

## Which clock

Clock faults move a node's wall clock, so the harness reads the wall clock once a machine and hands every process the
same offset from `CLOCK_MONOTONIC`. That is exact on one machine. Between machines, wall clocks may differ by tens of
milliseconds, which is several times the allowance. Widening the allowance to match would have hidden real faults.

So the clocks are never compared. A node keeps, for each sending machine, the least "now minus sent" that it has seen.
That is the difference between the clocks plus the fastest trip, and adding it to a deadline cancels the difference.
What remains is one fastest trip and 1 ms of rounding, both in the node's favour. `WorkRecorderTest` checks this with
clocks 80 ms apart either way. The weakness: a process whose every call so far was late takes that lateness for a
difference of clocks, until one call arrives promptly.

## Telling a pause from a queue

The promise excuses one batch for each pause that falls between a check and the start. "Checked in time, started late"
is not enough to recognise that: it also describes a call that was checked on entering a queue and then sat there for
4 s. The recorder excuses a start only if the check was made in the loop's current or previous turn and the thread has
since started nothing for at least 1 ms.

## Does it catch anything?

`tiny`, 500 checkouts/s, ledger frozen for 4 s:

| Build | Late starts | Starts judged |
|---|---:|---:|
| `broken-relative-deadlines` | 108 | 144,431 |
| `broken-slow-breaker`, whose deadlines are the product's | 0 | 84,457 |

The number is small because the gateway stops sending about 200 ms into a stall. Only what was already in the ledger's
socket comes back to life, so a check that sampled starts could have missed it.

## The file

A fixed table of counters for each 10 ms would take 12.8 KB a second in every process, nearly all of it zeros. The
file is a memory-mapped list of (bucket, series, count) words, with a word only for a series that moved. A count is one
store to memory and is in the page cache at once.
