# What was lost since 9305d1e7

## The problem

Outside workloads of five kinds failed on bc56b39e, and those that were also run on 9305d1e7 passed there. We had only a sentence about each, so we [built one of each kind](../bench/after-trouble/README.md).
The store had become slower in between, and admission had been replaced. To tell the two apart, we also played variants of each against both commits' edges in simulation.

## On a cluster

Every run had four cores of a busy machine, shared with the generator, and ran once. Both builds got the same absolute rate.

| Scenario; requests a second | 9305d1e7 | Since | |
|---|---|---|---|
| `heavy-spell`; 44,000, then 11,000 | Carried the spell, and refused nothing | c58ca991 and 9894cb13 carried about half. For 20 s after it, 1 to 2% of first attempts failed, and the p99 was 220 to 250 ms. | **Reproduced, and open** |
| `short-stall`; 8,000 | Ours finished 100% | c58ca991: 100%. bc56b39e finished 92% while another program took its cores. | Not reproduced |
| `short-faults`; 7,200 | p99 of 9 ms from 4 s after the last | c58ca991: 29 ms, and then 14. That run failed for a p99 of 566 ms before its first fault. | Reproduced in simulation, and mended |
| `zones-in-turn`; 4,800 | 1.111x at the gateways, and back in 0.1 s | bc56b39e: 1.115x at the gateways, and back in 0.1 s | Not reproduced |
| `stall-in-deploy`; 4,800 | 100% of ours and 98% of stock callers finished the stall. Refusals took 3.2 s at p99. | bc56b39e and 9894cb13: 100% and 97%, with refusals of 6.4 and 3.6 s. | A third lost only in simulation |

**The heavy spell's tenth is the merchants' reads.** In the retail mix they are a tenth, and every request that failed after the spell was one of them: over a third of all such reads. They are unmarked, and each is the same as a read that was refused.
So they pass only at the usual rate, which is the level load itself, and their own retries keep the refusals going. Both edges do much the same in simulation. 9305d1e7 escapes because its store carries the spell.
A stream of such reads that begins in an overload has no usual rate, and was almost wholly refused for the 30 s that we watched. The unused spare of payments could pay for these reads, since payments pass the same tiers. That was not built.

**The slow refusals of a deploy** were, on bc56b39e, those who waited in the queue of a gateway that stopped. Nothing was tried.

## In simulation

Two gateways had 800 or 3,000 checkouts a second, half from our client with deadlines of 2 s and half from stock callers. Cells give both rates, for one seed.

| | 9305d1e7 | bc56b39e | With the change |
|---|---|---|---|
| Six faults of up to 1 s: p99 in ms, 8 to 15 s after the last | 15; 13 | 412; 396 | 75; 130 |
| A stall of 3 s while one gateway is stopped: stock callers who finish | 29%; 55% | 26%; 59% | 38%; 88% |

- **The line under the ceiling stood full.** Booked retries take the tokens of unmarked first attempts, which then all wait the line's whole length, for 30 s. The line was cut to 40 ms only once a sixth were turned away.
  For unmarked callers it is now a fiftieth, at a cost of one point of finished checkouts at most. We tried that for marked callers too, and light traffic then lost more than its test allows. The figures are of that trial.
- **A gateway gave only its usual part of the slots,** even when it had all the callers. For unmarked callers it now goes by its present part. For our client that took 80% to 85%, and to 100% beside other callers.
  But its book then overlaps that of a gateway that leaves or returns, and the gateways got up to 1.25x. So marked callers keep the usual part.

## What is left

- Foreign callers who send `Attempt` and ignore hints take slots that they never use. Beside them our client brought the gateways 1.22x after a stall of 2 s, against 1.17x on 9305d1e7.
- Where a quarter of the unmarked callers fail to leave a stopped gateway, its restart after a stall reached 1.2 to 1.3x behind the gateways, against 1.1 to 1.2x.
- A queue of patient callers keeps the p99 up for about six times the faults' sum, on both commits.

We had guessed that the heavy spell left a ceiling or a queue behind, or that the busiest merchant stayed heavy. 48 simulated spells of checkouts alone refused no first attempt afterwards.
