# The adapters refuse after each short pause

**Found by** the examples' check on a starved machine ([library-adapters](../library-adapters.md)).

**How it showed.** The guarded examples reached 1.23 to 1.85x on starved CPUs, and twice never recovered. Pauses of 250 ms failed the gRPC chain.

**Cause.** Of the refusals: the hold after a silence. At 200 calls a second a pause makes 50 late, and the hold has room for about half. The cause of the amplification is not known.

**Still open.** Two fixes were tried, with one run of the script each on 3 cores.

| | Goodput before the freeze | Worst amplification | Script |
|---|--:|--:|---|
| As it is | 0.86 | 1.08 | fails |
| `Allowance` lends the room of the widened window, and is repaid over it | 0.92 | 1.09 | fails |
| `SilenceWatch` widens its 150 ms as the window is widened, up to 500 ms | 1.00 | 1.14 | holds |

The second was dropped, since it breaks a harder promise. An edge of the library does not know how many others there are, so its own light traffic says nothing of the window.
In simulation, 40 such edges whose callers' link was held for 450 ms passed on 1.39x, against 1.03x now. A fix needs edges that know their fleet, or that can tell their own pause from their callers'.

**Test.** [The script](../../harness/finds/load-K20-adapters-refuse-after-pauses/run) runs the gRPC example's check, and stops the callers and all but the last
service for 250 ms every 3 s, also while recovery is judged.

**Runs.** One run on 4 cores: about 70 calls were lost after most pauses, so goodput never held for 10 s. **The amplification did not show:** it was at most
1.083. With the control everything held.
