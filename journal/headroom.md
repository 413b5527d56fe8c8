# How much more a cluster could take

## The problem

Before a sale, an operator could not ask a live cluster how far it was from its capacity. Only `capacity` could say, on a cluster of its own, in minutes.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Calls in flight over the concurrency limit | The limit is far above the need until a queue forms, so this reads "plenty" until it reads "none". |
| Demand over a capacity that the operator has measured | Right for one mix and one shape, and stale after the next `apply`. |
| Each node keeps an average of its CPU | A timer and three reads of `/proc` on every idle node. |
| **`status` asks each node twice for its totals, half a second apart** | No cost unless somebody asks. |

It takes the tightest of each event loop against 90%, and each node's CPUs against 75%. Those are where [p99 passed 50 ms](where-the-time-goes.md): gateways' loops 90% busy, and 18 of 24 cores.

## How wrong it is

It takes a request's cost for fixed, and that cost falls as batches fill. By the table of 0.5.1, a cluster at 120,000 a second used 16.9 of 24 cores, which reads as 1.07 times, and held 166,000, or 1.38 times. So it errs low, and more so at a light load.
It can err high if the disk, the network or a store's applying thread fills first. That thread has been about as busy as the loop beside it.

The line goes to standard error, because the first page of the manual hands each line of the output to `kill`.
