# The outside audit on the fixes

One run of each, on a 32-core machine that was busy with other tests.

| Run | Commit | Result |
|---|---|---|
| `--chores` | 6e7e0521 | Passed. |
| `--changes growth` | 6e7e0521 | Nothing lost in 332,489 requests; all 212,726 settled writes replayed. Failed on the p99 of refusals in 1 of 8 rounds: 713 ms in `silence-in-growth`. |
| The default | 33feaace | Nothing lost, doubled or falsely refused. Failed on the p99 of refusals in 4 of 17 rounds: 125 ms in `tier-crashes`, 255 in `kill-all`, 760 in `mixed-disks` and 637 in `blackout`. |
| The default | 9dd0aac1 | Nothing lost, doubled or falsely refused in 460,713 requests. Failed on the p99 of refusals in `kill-all`, 477 ms, and on one close of 6,493, which took 19.2 s after `tier-crashes` and was refused for the retry budget ([K24](load-K24-slow-close.md)). |

The slowest refusals of `silence-in-growth` and `mixed-disks` were 503 `unavailable` after about a second, while the generator was on time. They [waited for prices](late-refusal-for-prices.md). The other rounds are [K22](load-K22-slow-refusals.md).

A run of the matrix on 9773e756, in four lanes on one machine, was given up after 32 of its 112 cases. The four generators ran the machine out of memory, which spoiled at least two of those eight drills. It gives no figure.

On e57ef009, on 8 cores beside two drills, the default audit found nothing lost, doubled or falsely refused in 440,686 requests, and all 17 rounds kept the p99 of refusals. It failed on one close of 6,673,
which took 15.6 s: its first attempt timed out, and six more were refused for the retry budget ([K24](load-K24-slow-close.md)).
