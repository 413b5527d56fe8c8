# Bound answers, and not only requests

## Problem

Every queue in the store was bounded by the size of requests. Reading the code showed that answers are not in proportion:
removing a line from a cart is a command of about 100 bytes, and keeps the rest of the cart, up to 26 KB, under its key.
`BulkyResultsTest` applied one entry of 2,000 such commands and got 53 MB of results, on a heap that may be 192 MiB. An entry
is applied by all three replicas, and again after a restart, so one that filled the heap would stop its shard for good. We did
not drive a cluster that far. Reads had the same gap: 1,000 requests for a page of 100 KB were all answered in one job.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Weigh these calls more at the gateway | It cannot know a cart's size, and forty gateways add up. |
| Stop keeping the cart under the key | A replay must return the first body. |
| Refuse the rest of an entry once it has produced too much | One shopper would get other people's checkouts refused. |
| **Refuse only transactions that have reads, once those of the entry have found 1 MiB** | It depends on the log alone, so replicas agree. The key stays open. |

Reads are cut off at 4 MiB a job, and a link turns answers into `unknown` while its caller is 8 MiB behind with reading.

## A wrong guess

We expected a replay of such entries to outrun the flushes, and meant to make the apply thread wait. With 780 KB an entry and a
buffer of 1 MiB it never got more than eight entries ahead on our disk, so nothing was added. A much slower disk was not tried.
