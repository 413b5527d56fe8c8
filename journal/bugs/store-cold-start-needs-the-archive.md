# After a cold start, checkouts need the archive

**Found by** a model-run check of [the wait for the archive](record-late-archive-lets-keys-pay-again.md), which caused it. It breaks the second sentence of [S16](../promise-list.md).

**How it shows.** The whole cluster starts on its newest disks while the archive is down. New keys get 503 until the archive is back, or `accept-loss` ends the wait.

**Why it stays.** Take two cold starts with the archive away. In one, the disks are the newest. In the other, they are copies from that same moment, and the cluster has since paid a key that only the archive knows.
Every byte that a node can read is the same in both. To take the key is right in the first, and pays it twice in the second. So no rule keeps both promises, and the wait keeps the one about money.
The earlier rule, which waited 3 s, did pay twice. A note of a clean stop does not help, since a copy has it too.

**With the archive up,** the same check saw cold starts of 15 to 26 s with S3 on starved cores. These are the seconds from `up`, after all nodes were killed, to the first paid checkout. Eight processes shared the cores of a busy machine, and the S3 server was SeaweedFS.

| Cores | No archive | S3 |
|---|--:|--:|
| 3 | 6.3, 6.2 | 6.9, 6.5, 6.1 |
| 1 | 14.1, 13.0 | 18.0, 20.5 |

The difference is CPU, and no wait. A replica's start took 1.5 s of it without an archive, and 3.0 to 3.8 s with S3: half a second in the thread that builds the S3 client, on every replica, and most of the rest in the compilers. The start-up cache is trained without S3.
With three cores the start is well within 15 s, and nothing was changed for it. On one core it is over. Followers could put off building their client, which was not tried; a new leader would then pay for it. Slow starts on a full machine are [a known issue](load-K23-slow-recovery.md) of their own.

**Test.** `MarkTest.expectedToFailAColdStartOnTheNewestDisksNeedsNoArchive`.
