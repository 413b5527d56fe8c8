# The store's loop and log

## The problem

At capacity, over three replicas, the loops took 12 to 15 CPU-µs of a checkout and the log's threads 3. 5835c905 took 3 to 5, and 1.3 to 2.5.

## Rounds

One shard at 22,000 checkouts a second, on four cores, with the loops' pressure held at 0 as on a machine with cores to spare. One run each.

| Rounds | Loops | Log | Store | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| 1 ms | 22.0 | 8.6 | 64 | 2.1 | 16 |
| **Up to 4 ms** | 14.9 | 3.5 | 47 | 4.2 | 14 |
