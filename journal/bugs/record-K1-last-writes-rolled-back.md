# Groups that lost their last writes together went unnoticed

**Found by** the developer who fixed the rollback of one group.

**How it showed.** Both groups went back to copies from just before their last writes, and served from them.

**Cause.** Only other groups bore witness to a group's history, and only after a delay.

**Fix.** Each replica keeps a watermark outside its data, written before the answers leave. [The whole account](record-K1-only-group-rolled-back.md) has the rest.

**Test.** [The script](../../harness/finds/record-K1-last-writes-rolled-back/run), and `WatermarkTest`.
