# Nothing compares the replicas' contents

**Found by** reading the code, as a lead.

**Verdict.** It is a check that the store lacks, and no bug by itself: no two replicas have been seen to answer differently after the same entries.

Damage is covered by checksums on every read and by the scrub, and a folder of another history by its label and lineage. What remains is a state machine that is not deterministic. `ModelTest` holds its answers against a model.

Files cannot be compared, since replicas lay the same data out differently. A running digest of the answers would do, but followers skip building those, and it would be new stored state. It was not built.
