# In light traffic, a batch waited 30 s and was refused

**Found by** an independent tester.

**How it showed.** Beside 10 checkouts a second, 139 of 200 that waited for a 4 s stall got 504 after 30 s.

**Cause.** The queue left only at the spare, 1.5 a second. Yet a window of the bound holds 1,000 calls, and so has room for 200 more.

**Still open. An advance was tried and undone,** because it [broke the bound](edge-advances-add-up.md). It counted by how much sends had outnumbered first attempts over the last two windows or more. Under 67 first attempts a second, a stuck queue or a booked retry could have the rest of those 200 in advance,
while its shard answered. The script's 200 were then served within 3.1 s, but the flow's retries were refused for the next 1,140 first attempts.

**Test.** The script, and `LightTrafficTest.waitersAreStillServedLateOrNever`, are expected to fail. Without the advance, 139 of 200 expire again.

**What failed.** With the overdraft and the quiet allowance left on beside the debt, a batch of 1,000 reached 1.235x, and 1.243x if they came back as soon as it was paid. They had to stay off until credit was left over.
