# In light traffic, a batch waited 30 s and was refused

**Found by** an independent tester.

**How it showed.** Beside 10 checkouts a second, 139 of 200 that waited for a 4 s stall got 504 after 30 s.

**Cause.** The queue left only at the spare, 1.5 a second. Yet a window of the bound holds 1,000 calls, and so has room for 200 more.

**Fix.** `Excess` counts by how much sends have outnumbered first attempts over the last two windows or more. Under 67 first attempts a second, a stuck queue or a booked retry may have the rest of those 200 in advance,
while its shard answers. The pacer then gives nothing unearned until the debt is paid.

**Test.** `LightTrafficTest`: the six cases with a batch failed before. The script now serves all 200 within 3.1 s.

**Cost.** After a full advance, that flow's retries are refused for about 1,140 first attempts, which is two minutes at ten a second. Waiters beyond the 200 [still expire](record-closes-starve-in-light-traffic.md).

**What failed.** With the overdraft and the quiet allowance left on beside the debt, a batch of 1,000 reached 1.235x, and 1.243x if they came back as soon as it was paid. They now stay off until credit is left over.
