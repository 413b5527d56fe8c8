# `unfinished()` took the writes of the same person's other role

**Found by** a model-run outside test of the fix for [a provider's move](clients-moved-issuer-hides-unfinished.md), which had caused it.

**How it showed.** A shopper left writes in doubt, under keys of its own. The same person's seller page closed those keys in the seller's account, so its own next write got `key_closed`. Where the seller had already used the key, it was handed the shopper's write, which got `key_reused` and was deleted. The shopper then paid twice. With a read-only token, `unfinished()` threw at every load.

**Cause.** Another `aud` was taken for a possible move, though it usually means another role. And a key's `applied` was taken as proof that this request had paid.

**Fix.** `ownership.ts` first sends the write without a key, which is always refused. After `forbidden`, it leaves the write alone. A key that closes as `applied` is replayed, and the write is adopted only if that succeeds.

**Test.** `writes.test.ts`: another role, and another request under the same key. The older tests' mock now answers a write without a key as a gateway does.

**Cost.** One refused call at each load while another role's write is stored. Two accounts with one `sub` and one storage can still close each other's keys, if they choose the same ones for a write that both may make. No money moves by that.

**What failed.** Only looking the key up would hide a write that is still on its way. No answer names a token's role, so the client cannot compare roles.
