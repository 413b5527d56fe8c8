# Drill tests fail by chance: late refusals, and no goodput

**Found by** `NodeFaultsTest`, and [a search on overloaded cores](tests-that-fail-by-chance.md).

## Late refusals in the first case of `NodeFaultsTest`

**Cause.** Booked retries waited in a line until the ledger crashed. [An overdraft](../overdraft-for-booked-retries.md) has since replaced that line, though [closes still wait in theirs](closes-in-line-refused-late.md).

**Not reproduced.** The test passed once, and its scenario six times of six, three at a time on seven busy cores. In those six, refusals took 2.7 to 4.6 ms at p99.
It could still fail if a pause of the machine starts a ceiling just before the ledger stops, since the line for that is longer.

## No goodput on overloaded cores

**Reproduced** in four runs of four, one of them on 1120b0c4: the same scenario on two cores, beside 6 or 20 busy loops of a much higher priority. Goodput stayed at zero for as long as the loops ran.

**Cause, in those runs.** The nodes got next to no CPU. In one, each serving node's busiest thread had waited 10 to 25 times as long as it had run, and the restarted ledger's had run for 54 ms of 12.5 s.
In another, that ledger took over a minute to start, and the store held ten elections. It was the only ledger, so admission could have served nobody. In the two runs whose loops were ended early, answers returned.

The records of the first failures were not kept, so that they had this cause is likely and not proven. The tests are unchanged.
