# One write paid from two accounts

**Found by** reading, after [one shopper's client paid with another's token](clients-pays-with-anothers-token.md).

**How it showed.** A supplier read a thread-local, and fell back on the shop's own account. The gateway died under a checkout that had been paid. The retry went out for the shop, and paid again.
A later `send` from another thread did the same, and a `close` there said `NOT_APPLIED` of a paid key.

**Cause.** Keys belong to an account, and the client took whatever token the supplier gave.

**Fix.** `Bearer` reads whose a token is. A retry takes a new token only if it is of the same account, and else keeps the first. A later send or close of the `Write` for another account ends unsent, with `other_account`.
A send that got `invalid_token` or `forbidden` binds nobody, so the right token can still follow a wrong one.

| Not chosen | Why |
|---|---|
| One token for all attempts | A long patience outlasts a provider's token. |
| The first token for later sends too | One person would be told `APPLIED` for what another had paid, perhaps after signing out. |

**Tests.** `OneAccountTest`, and the script. Both failed before.

**Cost.** If a provider's `iss` changes between two sends, the write must be rebuilt with `withKey`. Tokens that are no JWT, which only a proxy that exchanges them could take, are not renewed within a call, and cannot be compared between sends.
