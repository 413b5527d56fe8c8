# Nothing compares the replicas' contents

**Found by** reading the code, as a lead.

**Verdict.** It is a check that the store lacks, and no bug by itself. Replicas were later seen to answer differently in [two](store-rebuilt-replica-forgets-padded-keys.md) [cases](store-quoted-key-differs-by-replica.md), both after an upgrade and both fixed.

Damage is covered by checksums on every read and by the scrub, and a folder of another history by its label and lineage. What remains is a state machine that is not deterministic. `ModelTest` holds its answers against a model.

Files cannot be compared, since replicas lay the same data out differently. A running digest of the answers would do, but followers skip building those, and it would be new stored state. It was not built.
