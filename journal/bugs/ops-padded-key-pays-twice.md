# A key that 0.3.0 stored with a space could pay twice

**Found by** a model-run outside test.

**How it showed.** A checkout that 0.3.0 took over HTTP/2 with the key `order-1 ` was charged again when the same bytes came over HTTP/1.1. Its payer, following the advice of a 400, closed `order-1` and was told `not_applied`.

**Cause.** 0.3.0 kept the spaces over HTTP/2. Netty's HTTP/1.1 decoder, a proxy or the caller drops them, and the store knew only `order-1 `.

**Fix.** `Http1Decoder` keeps the key as it was sent, and the gateway looks that spelling up first. For a key that arrives without its spaces, the store's reads try the padded spellings of format 1 (`OldSpellings`), and name the one that they found, since an order's id comes from it.
A leader whose shard may have such keys reads each key before it proposes a command that would settle it (`SpellingCheck`). A search at each start lets a shard without any, which is nearly every one, stop doing so.
Keys that are quoted with spaces from now on are marked, and stay distinct.

Rejected: looking inside the command, since a replica of 0.4.0 would apply the same entry differently, as would a replay of its log; and a migration to the bare spelling, which changes order ids and would hold writes back until it ended.

**Tests.** `PaddedKeysTest`, on data that 0.3.0 wrote, and `AttemptTest.aPaddedKeyIsLookedUpOverHttp1Too`. Both failed before.

**Cost.** Only on a shard that has data of format 1: a second round trip within the group for each keyed write, while the search runs at up to 40,000 keys a second, and for good if it finds one. `status` shows `padded_keys` meanwhile. This was not measured. Two new fields, which 0.4.0 ignores.

**Limits.** Nothing stored tells such a key from one that was quoted with its spaces under 0.3.0 or 0.4.0. On such a shard those also answer for the bare key, which is the side that never pays twice.
A leader hears within 0.1 s that a growth has brought it such keys. A ledger of 0.4.0 replays them with the bare key's order id.
