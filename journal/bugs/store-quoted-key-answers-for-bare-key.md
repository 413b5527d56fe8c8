# On data of 0.3.0, a key that was quoted with spaces answers for the bare key

**Found by** the developer of [the marks](store-quoted-key-differs-by-replica.md), as what they leave.

**How it shows.** On a shard that began under 0.3.0, `"order-1 "` was closed or declined under 0.4.0, or used for a cart or a price. The bare `order-1` is another key, but gets that key's answer. So it does for any key that was quoted with spaces under 0.3.0.

**Why no fix is possible.** Take two histories, which both begin under 0.3.0 and go on under 0.4.0:

1. 0.3.0 declines a checkout whose key came over HTTP/2 with a stray space. Its caller, or a proxy, [sends it again without](ops-padded-key-pays-twice.md). That must be `not_applied`, or a declined key pays.
2. 0.4.0 declines the same checkout under the quoted key. The bare key must be `open`.

Both releases store the key's bytes, the fingerprint and the decision, and note the key in its owner's filter. There is no time, term or release in any of it, and the quotes are gone before the store sees the key.
Only the log tells the two apart, and it is cut, and is in no backup. After that the two states are the same, and any rule answers one of them wrongly. The rule that was chosen never pays twice.

Using the log while it lasts [was tried](store-rebuilt-replica-forgets-padded-keys.md), and made replicas differ. A payment under 0.4.0 is not affected, since it is in the journal of payments and not in the table.

**Test.** `OldSpellingsTest.expectedToFailAKeyThatWasClosedInQuotesLeavesTheBareKeyOpen`. The argument is from the code of both releases; their stored bytes were not compared.
