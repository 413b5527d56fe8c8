# A key that was closed in quotes under 0.4.0 differs between replicas

**Found by** a reading of [the fix for padded keys](store-rebuilt-replica-forgets-padded-keys.md), and reproduced by an independent tester.

**How it showed.** On a shard that began under 0.3.0, `"order-1 "` was closed under 0.4.0. After the upgrade the bare `order-1` got 410. Once a rebuilt replica led, it was `open`, and was charged. 2 of 2 runs. Keys that were paid are not affected.

**Cause.** 0.4.0 never set `KeyRecord.quoted`, but a replay of its log does.

**Still open.** No fix has been tried. The fix that brought it stays, since the bug that it cured paid twice, and needed no quotes and no rebuilt replica. `harness/finds/store-quoted-key-differs-by-replica/run` shows it.
