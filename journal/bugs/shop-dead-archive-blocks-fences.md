# A dead archive stopped the freeing of all reservations

**Found by** a model-run outside test of stock under faults.

**How it showed.** Ten archived checkouts were replayed while the archive was down. An orphaned reservation of another shopper, merchant and key then stayed until the archive was back.

**Cause.** The sweep sent the eight oldest fences of a shopper's shard, and dropped its queue when one was rejected. Each sweep began with the same eight.

**Fix.** A rejected fence is set aside, and the rest go on. One comes back with each page that is read, and with each fence that succeeds.

**Test.** `StockTest.fencesThatNeedADeadArchiveHoldUpNoOthers` failed before.
