# Beside a cut link, `stop` halted a shard

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Two replicas could not reach each other, and the third led. `stop` of the third exited with 0, and checkouts got 503.

**Cause.** The guard counted ready voters, and never asked whether those that stay can form a majority.

**Fix.** Each replica names the voters that it does not hear. [The guards](../guards.md) need one that hears, and is heard by, a majority of those that stay.

**Tests.** `CheckupTest.thoseThatStayMustHearEachOtherBothWays`; `GuardsTest` for the fact on real processes.
