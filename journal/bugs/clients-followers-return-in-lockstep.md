# JavaScript followers returned together, as first attempts

**Found by** a model-run outside test of the clients.

**How it showed.** One of two gateways was killed under 4,000 followers. The other got 2.04 times the usual polls, and waves as high a minute later.

**Cause.** Two layers retried. The call spread its retry over 75 s and gave up, and the follower then sent a new call within 1 s.

**Fix.** Only the follower repeats a poll, at the moment when it would have sent its next anyway (`PollPace`). Within the patience, the repeat carries `Attempt` and the first date. So does a write's second `send()`, also after a reload.

**Test.** `follow.test.ts` runs 1,000 followers through three outages in simulated time, and `writes.test.ts` reads the headers.

**Cost.** An idle follower hears nothing for up to one wait after a failure, and for two if its retry finds no budget. A busy one is back in 1 s. In the case above the gateway now gets 1.03x to 1.09x, and has budget for about one retry in twenty, so most of those followers wait for 48 s.

**What failed.** Adding up to a quarter of jitter to the period seemed harmless. It moved the delayed followers onto the others, and gave 1.22x. The followers' own rhythm is already the best spread.
