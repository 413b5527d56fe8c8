# Nothing bounded the parcels that a ledger held

**Found by** a model-run review, as [lead L9](leads.md).

**How it showed.** In the tiers' simulation, one ledger with 16 backlogged streams held a parcel of each at once, 1.16 MB, whatever its heap. By the code, each source can add 3 to 6 MiB, or a page for each stream beyond 25 shards, and each parcel is on the heap twice. No real ledger was run out of heap.

**Cause.** Each stream had its own limit, and their sum had none.

**Fix.** The `Courier` counts what it carries. The destinations share an eighth of the heap equally, so a stalled one holds up no other, and each may pass its share by one parcel. A pull leaves out those that are full. A parcel that arrives for one is dropped, and pulled again after its lease.

**Cost.** While a destination's share is full, other sources' credits for it wait for a later pull, in no fixed order. With the default heap, that takes a backlog and over ten shards (calculated).

**Test.** The tiers' `SettlementTest.aLedgerCarriesOnlyWhatItsHeapHoldsAndAStalledShardTakesOnlyItsShare` failed before.
