# After a provider's move, `unfinished()` hid a checkout in doubt

**Found by** a model-run outside test of the clients.

**How it showed.** A checkout was left `unknown`, and the reloaded page had a token with the provider's new `iss`. It listed nothing, and the shopper paid twice.

**Cause.** Stored writes were matched by `iss` and `aud`. Only the cluster knows which claims name one account.

**Fix.** For a write with the same `sub` and other claims, `ownership.ts` asks. If the account's id is that of the old issuer, the write is adopted. Otherwise its key is closed in this account: `applied` shows that it is ours, and `not_applied` that it can never pay here. It then stays in the storage for its owner. Without an answer, `unfinished()` throws.

**Test.** `writes.test.ts`: a move, a move back, overlapping audiences, and a stranger with the same `sub`.

**Cost.** Up to four calls for such a write, once. One that cannot be proved ours and has not paid is given up, and not offered for resending.

**What failed.** Listing every write of that `sub` would show a stranger's, and could pay it from the wrong account. Storing the account's id needs a call before each first write, which fails in the very stall that leaves the doubt.
