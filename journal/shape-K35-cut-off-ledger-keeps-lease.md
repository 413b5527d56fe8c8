# A ledger that is cut off from one shard keeps the outbox

**Found by** an independent tester.

**How it showed.** With one ledger cut off from the destination only, up to 154,000 credits waited, for up to 15 s, though two other ledgers could reach it.

**Cause.** Its pulls renew its hold on the outbox, though nothing that it pulls is delivered. The others stay outranked, and get one page at a time.

**Still open.** No fix has been tried. `harness/finds/shape-K35-cut-off-ledger-keeps-lease/run` shows it.
