# Two `stop`s at once halted a shard

**Found by** a model-run outside test of the operator's tools.

**How it showed.** `stop store-0` and `stop store-1`, started together, both exited with 0.

**Cause.** Each looked, and then acted, with no record of its intent. Two `restart`s had the same race.

**Fix.** A command [marks its replicas as leaving](../guards.md#two-commands-at-once) before it looks.

**Cost.** A command that is killed between the two keeps others from counting on its replica for 2 minutes.

**Tests.** `GuardsTest.aReplicaThatOneCommandHasClaimedIsGoneForTheNext`, `CheckupTest`.
