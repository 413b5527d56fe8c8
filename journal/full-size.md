# 250 processes on one machine

**Problem.** The goal was 80,000 checkouts/s through the `tallowpay` topology on one 32-core machine, generator included. It was
**not reached**. The same machine carries that load on `compact`. All runs below are on an otherwise idle 32-core AMD EPYC virtual
machine, three for each row, taken in turn.

## First try: the harness fell over

With a 36 s warm-up, 2 ms or 3 ms between turns made no difference: goodput stayed under 11,000/s and then fell to nothing, and all six
runs ended with the generator out of file descriptors. Two causes were found by reading the code and the scheduler's settings, and
fixed together:

- Each node ran in a session of its own, and Linux's autogroups share CPU out by session. On a full machine the whole generator had
  the weight of one node in 251. Crowded drills now keep their nodes in the generator's session, at niceness 10.
- The generator opened a connection whenever one went quiet, without bound. See [load-generator.md](load-generator.md).

## Second try: the machine is full

`./tallowpay drill peak` with a 100 s warm-up, 3 ms between turns (2 ms in stores), store rounds up to 8 ms apart, and huge pages.
Each run was stopped 8 s after the warm-up, as it had clearly failed. Cores are means over the last 6 s, and approximate.

| Compiler | Goodput of 80,000/s | Gateways | Pricing | Ledgers | Stores | Generator |
|---|---|---|---|---|---|---|
| C1 only, in every tier | 5,400-9,700 | 12.5 | 3.2 | 3.3 | 6.9 | 3.1 |
| C1 only in pricing and ledgers (shipped) | 7,300-11,500 | 7.3 | 6.0 | 3.1 | 7.5 | 3.2 |

C1 alone costs the gateways 70% more, so they keep C2. The shipped flags for pricing and ledgers are a judgement, not a measured gain:
no run compared them with C2 under the repaired harness.

**Wrong guesses.** An estimate from the bare forwarder put the whole at about 25 cores, and a longer warm-up was expected to settle it.
Instead the inner tiers use 17 cores to serve a tenth of the load, so their cost follows turns and links, not requests. Goodput this far
under the offered rate also suggests that limits which follow queueing delay mistake a wait for a CPU for overload, while refusing
70,000/s keeps the machine full. That was not tested, and neither was the highest rate that this topology holds on one machine.

## The same load on `compact`

80,000 checkouts/s from 2 million devices, 40,000 products, an 18 s warm-up, 8 s of patience, and a 4 s ledger stall:

| | Baseline commit | After "Do not hold requests back for a dial that hangs" |
|---|---|---|
| Verdicts | fail, fail, pass | pass, pass, pass |
| CPU-us a checkout | 195 (188-221) | 174 (173-187) |
| p50, p99 in ms | 16, 60 (40-451) | 19, 33 (33-38) |
| Recovery in s | 0.1 | 0.1-0.5 |
| Refusal p99 in ms | 7-29 | 40-50 |

Several changes lie between the two commits; the one aimed at CPU spaces store rounds up to 8 ms apart in place of 5. This is a fixed rate,
not the capacity search, so it does not settle the goal of 125 CPU-us at capacity, but it gives no reason to think that it is met.
