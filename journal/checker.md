# Checking millions of writes in bounded memory

**Problem.** Every write must be paired with its effects in two feeds, over histories larger than memory, by code that shares nothing
with the store.

**Choice.** A request is written once, with all its attempts, so most wrong answers show without a join. Every movement of money has
exactly one shopper in it, so the rest is sorted by shopper into buckets on disk, and each bucket is judged alone. Conservation follows
without a grand total, in which two errors could cancel: each feed adds up to its balance, and each event has its twin in the other feed.

The final read could have covered the merchants' feeds and only a sample of shoppers'. That was not built: it would have needed a second
way of judging, and reading everything proved quick enough.

| Run, on AMD EPYC virtual machines | Requests | Accounts read | History | Final read | Check and report |
|---|---|---|---|---|---|
| 32 idle cores, three runs | 2.6 million | 1.46 million | 319 MiB | 20-22 s | 4 s |
| 16 busy cores, one run | 5.1 million | 1.89 million | 532 MiB | 43 s | 11 s |

Histories of tens of millions of requests, and the checker's peak memory, were not measured.

**Wrong guess.** An answer marked as a replay that named its own attempt was first judged wrong. An inner tier that resends produces exactly
that, and the rule made `naive` appear to finish 78% of checkouts that it had all finished. Dropping the rule was wrong too: the product never
resends, and nothing checked that. It now holds under every policy whose inner tiers do not resend.

What the checker excuses, and on what evidence, is in [excuses.md](excuses.md).
