# After all gateways have crashed, moderate traffic passes the bound at the gateways

**Found by** a trial of [another bug's script](load-crash-of-all-passes-the-bound.md) at a low rate.

**How it shows.** 500,000 shoppers with deadlines of 30 s send 2,800 checkouts a second to `compact` on eight cores. All gateways crash for 4 s. From 2 s after their return, and for 30 s, they get up to 1.37 to 1.42 times the organic rate.
The tiers behind them stay under 1.2x. A fifth of the fault's checkouts do not finish. It showed in four runs of four on 4df7c034, and two of two on 8d5550c9. At 80,000 a second on 32 cores, the same crash gave 1.16x.

**Cause.** Not found. In the worst second, the drill counts 1.24 times the organic rate as first attempts, and most of the rest as booked retries. So checkouts that never reached a gateway may be coming back as new ones, faster than the gateways allow for.
Whether the fault lies in the gateways, the client or the generator's devices is not known. No fix was tried.

**Test.** [The script](../../harness/finds/load-crash-of-gateways-passes-the-bound/run), which is expected to fail.
