# On data of 0.3.0, a key that was quoted with spaces answers for the bare key

**Found by** the developer of [the marks](store-quoted-key-differs-by-replica.md), as what they leave.

**How it shows.** On a shard that began under 0.3.0, `"order-1 "` was closed or declined under 0.4.0, or used for a cart or a price. The bare `order-1` is another key, but gets that key's answer. So it does for any key that was quoted with spaces under 0.3.0.

**Why no fix is possible.** Under 0.3.0 alone it follows from one function. Its gateway's `Keys.parse` returns the same string for `"order-1 "` and for `order-1` with a stray space after it, and only that string leaves the gateway. So the two requests are the same command, and leave the same log and the same state.
After the first the bare key must pay, and after the second it must not. Nothing that is computed from the data can do both.

Keys of 0.4.0 are no better. Take two histories, which both begin under 0.3.0 and go on under 0.4.0:

1. 0.3.0 declines a checkout whose key came over HTTP/2 with a stray space. Its caller, or a proxy, [sends it again without](ops-padded-key-pays-twice.md). That must be `not_applied`, or a declined key pays.
2. 0.4.0 declines the same checkout under the quoted key. The bare key must be `open`.

Both releases store the key's bytes, the fingerprint and the decision, and note the key in its owner's filter. There is no time, term or release in any of it, and the quotes are gone before the store sees the key.
Only the log tells the two apart, and it is cut, and is in no backup. After that the two states are the same, and any rule answers one of them wrongly. The rule that was chosen never pays twice.

The test's own case is a close, and the same pair exists for it:

1. Under 0.3.0, a caller whose key has a stray space closes it as `/v1/keys/order-1%20/close`, and hears `not_applied`. Its checkout is still on its way over HTTP/1.1, which strips the space. The bare key must not pay.
2. A caller closes the key `"order-1 "`, in quotes. The bare key must be `open`.

0.3.0 has closes, and reads their keys with the same `Keys.parse` (in `Operations`), so both store one closed key with the same bytes.

Using the log while it lasts [was tried](store-rebuilt-replica-forgets-padded-keys.md), and made replicas differ. A payment under 0.4.0 is not affected, since it is in the journal of payments and not in the table.

**What else could tell them apart,** and does not:

| Evidence | Why not |
|---|---|
| The key's other characters | 0.3.0 took the same characters bare as in quotes, inner spaces included. |
| The bare key comes with another body | In the first history that must get 422, and in the second it must pay. |
| RocksDB's sequence numbers and file times | They differ between replicas, and merges erase them. |
| An edit's time of expiry | The time of the upgrade is not stored. Such a key is forgotten a day after the conversion in any case. |

The converter uses all the evidence that there is: a shard that began after 0.3.0, a mark, a payment in the journal, and a bare key that is settled itself. No key written after the conversion is affected.

A second, model-run reading of `71d69aa` confirmed the first step: its gateway reads the header in one place, `AttemptHeaders`, and keeps only what `Keys.parse` returns.

**Test.** `OldCommandsTest.expectedToFailAKeyThatWasClosedInQuotesLeavesTheBareKeyOpen`. The argument is from the code of both releases; their stored bytes were not compared.
