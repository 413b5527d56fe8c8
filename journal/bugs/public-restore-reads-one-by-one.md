# A restore from S3 fetched a group's log one object at a time

**Found by** a model-run outside test of the public interfaces.

**How it showed.** An idle group uploads an object every 2 s, and gets a base once a day. At 60 ms each, a day's log would have taken 43 minutes (extrapolated).

**Cause.** `LogReplay` read each chunk only after it had applied the last.

**Fix.** `ReadAhead` fetches up to 64 chunks, pieces of a base or segments at once for each group. All groups share a sixteenth of the heap, and at most 512 MiB, beside the one object whose turn it is.
A name does not tell an object's size. So each fetch reserves twice the latest sizes, and one that outgrows that is read again in its turn.

| Option that lost, on paper | Why |
|---|---|
| A fixed number at once | 64 chunks of a busy group are 256 MiB, and replicas with 96 MiB replay logs too. Four at once leave a quiet day at nine minutes. |
| Sizes from the listing | Every store and every reader of listings would change, and the server's figure would still have to be enforced. |
| Fewer objects from an idle group | It changes how late the backup may be, and does nothing for archives that exist. |

**Result.** 43,000 objects of one idle group, from a mock bucket that answers in 50 ms, took 42 s on four busy cores. That is one run of `DistantRestoreTest` with `-Dday=true`.

**Tests.** `ReadAheadTest`, `DistantRestoreTest`.
