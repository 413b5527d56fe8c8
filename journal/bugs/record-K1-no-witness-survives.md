# A rollback that no witness survives

**Found by** the developer who added watermarks.

**How it showed.** All store hosts go back as a whole, and every node that had their later answers restarts. A paid key is `open`.

**Cause.** Every file is then the same as after a power cut at the moment of the copy, which must serve.

**Still open.** No rule can stop only one of the two. [The whole account](record-K1-whole-hosts-rolled-back.md) has the rest.

**Test.** [The script](../../harness/finds/record-K1-no-witness-survives/run).
