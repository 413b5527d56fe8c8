# A cut just after a short freeze passes the bound at the gateways

**Found by** 180 simulated drills with new seeds. **Open.**

**How it showed.** In seed 759 of `DesignComparison silence`, four gateways freeze for 0.9 s, and their callers' packets are then dropped for 1.3 s. One second brought the gateways 1.285x, and the tiers behind them 1.152x. 1120b0c4 does the same.

**The cause was not traced, and no fix was tried.** `SimulatedDrillTest.aCutJustAfterAShortFreezeStillPassesTheBoundAtTheGateways` is expected to fail.
