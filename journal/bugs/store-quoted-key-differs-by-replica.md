# A key that was closed in quotes under 0.4.0 differed between replicas

**Found by** a reading of [the fix for padded keys](store-rebuilt-replica-forgets-padded-keys.md), and reproduced by a model-run outside test.

**How it showed.** On a shard that began under 0.3.0, `"order-1 "` was closed under 0.4.0. After the upgrade the bare `order-1` got 410. Once a rebuilt replica led, it was `open`, and was charged. 2 of 2 runs. Keys that were paid are not affected.

**Cause.** 0.4.0 never set `KeyRecord.quoted`, but a replay of its log did. What was stored depended on the release that applied the entry.

**Fix.** That field is gone. Before a leader lets a new key with spaces be settled, it closes a second key of the same owner, the mark: the byte 1, and then the key. That is an ordinary command, which 0.4.0 stores alike, and it goes with its slot in a growth.
A key with spaces and no mark answers for the bare key on every replica. So one that 0.4.0 closed or declined does so for good, which is the side that never pays twice.

Rejected: a flag on the entry that opens a term, since a follower of 0.4.0 ignores it during a rolling upgrade, and would differ afterwards; and letting every key with spaces answer for the bare one, since a close could then overtake a checkout that had passed the leader's check.

**Tests.** `OldSpellingsTest`, which failed before. `PaddedKeysTest` covers the marks, also across a restart and a rebuild. The script holds. No test has a follower of 0.4.0 apply a mark.

**Cost.** Only on a shard with data of format 1, which `status` shows as `format_1_data`: the leader parses each write, and a new key with spaces takes two more round trips and one more key, which never expires. This was not measured.

**Left,** from the code and not run: a payment whose two accounts have one hash on some replica is kept in that replica's table. If 0.4.0 took it under a key with spaces, it answers for the bare key there only.
