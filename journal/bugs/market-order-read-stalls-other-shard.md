# An operator's reads of a frozen shard stopped the reads of a healthy one

**Found by** a model-run outside test of the marketplace.

**How it showed.** While one shard was frozen, an operator read one of its orders five times a second. Account reads on the operator's own shard then waited for up to 8 s.

**Cause.** The ledger passed the other shard's refusal up, and the gateway took it for one by the shard that it had routed to. Fundings already guarded against that.

**Fix.** Both use `OtherShards`, which answers with a rejection instead.

**Test.** `CardOrdersTest.anotherShardsRefusalOfAnOperatorsReadIsNotPassedOn`.
