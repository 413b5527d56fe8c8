# Shipped scenarios that miss their goals

**Found by** [the final runs of 0.4.0](../final-runs-0.4.0.md).

**How it showed.** `steady`, `shared-budget`, `hot-merchant`, `rolling-restart`, `repeated-stalls`, `supervised` and `overload` failed their last run, and
`ledger-stall` fails one in three on 8 cores. No drill of 1,000 nodes passes.

**Cause.** Not known. Each was run once, so noise and regression cannot be told apart.

**Still open.** No fix was tried with this test.

**Test.** [The script](../../harness/finds/load-K33-shipped-scenarios-fail/run) runs those scenarios, or the ones that are named. **The 1,000 nodes have no test
here.**

**Runs.** **It did not show** in the one scenario that was run: `steady` passed once on 8 cores, with a capacity of 104,041 a second. The others and the control
were not run. `dark-zone`, `flash-crowd`, `starved-machine` and `resize` have scripts of their own.
