# `flash-sale` sold out before most of its faults

**Found by** sorting the answers of its load without faults, at 11,050 requests a second on 8 cores.

**How it showed.** From 15 s on, the crowd got 409 `out_of_stock`, 4,700 times a second. Eight of the nine faults come later, and so met no sale of that product. At twice that rate it would sell out before the first fault.

**Cause.** The scenario's rates are shares of the capacity, and its stock was 100,000. It is [meant not to sell out](../shop-calls.md#in-drills).

**Fix.** A stock of 100 million. Its rates, faults and threshold are unchanged, so it is stricter.

**Not fixed.** That is not why it misses 99% at this rate. Two runs applied 97.2%. In the one that was sorted, the crowd got 429 `unfair` while the nodes used over four of their six cores, at 500 us a request. Half a minute after their start, the stores' compilers still took a core.
A profile of the busiest leader showed no single cause: its apply thread spent half its samples on writes, and half on the merchants' pages.
