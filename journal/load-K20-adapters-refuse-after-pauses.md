# The adapters refuse after each short pause

**Found by** the examples' check on a starved machine ([library-adapters](library-adapters.md)).

**How it showed.** The guarded examples reached 1.23 to 1.85x on starved CPUs, and twice never recovered. Pauses of 250 ms failed the gRPC chain.

**Cause.** Most likely the hold after a silence, which has no room for a pause's backlog.

**Still open.** No fix was tried. A lead, from the code alone: the example sends 200 a second, so a pause makes 50 calls late, and a window of 1,000 has room for them. But `Allowance` lends
only one second's room, which at that rate is none. Lending over the widened window is the next thing to try.

**Test.** [The script](../harness/finds/load-K20-adapters-refuse-after-pauses/run) runs the gRPC example's check, and stops the callers and all but the last
service for 250 ms every 3 s, also while recovery is judged.

**Runs.** One run on 4 cores: about 70 calls were lost after most pauses, so goodput never held for 10 s. **The amplification did not show:** it was at most
1.083. With the control everything held.
