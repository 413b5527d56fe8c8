# Closing a key takes over 15 s

**Found by** the runs at a million requests a second ([million](million.md)).

**How it showed.** In two overloaded runs, 5 and 30 keys took over 15 s to close.

**Cause.** Not known for an overload, and **still open**. A simulation of two gateways at 130% of capacity closed all keys in doubt within 4 s, at 13,000 and at 135,000 checkouts a second.
So it did not bear out the guess that a full table of refusals forgets a doubt before its key. Another guess is untested: a caller timed out on a refusal that the gateway had sent in time, so its close was not urgent.

**Test.** [The script](../harness/finds/load-K24-slow-close/run) stalls the ledger for 4 s at 130% of capacity, and reads the check of closes.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: of 17,898 keys, one took 44.6 s to close. The generator stalled in that run,
which voided the check of recovery but not this one. The control was not run.

## After a crash of the gateways

**Found by** [the outside audit](audit-of-the-fixes.md): one close took 19.2 s after `tier-crashes`. That record was not read again; a simulation of the round shows the same.

**Cause.** A caller who sends no `Attempt` gets `unknown`, the gateways crash, and the new ones refuse its retry. To them the key was merely refused, so its close gets only what booked retries leave. The account of room has no part: it binds
under 500 requests a second, and the audit sends 1,200.

**Fix.** For 2 s after a silence that may have lost callers, an unmarked write that is refused counts as in doubt.

**Test.** `ClosingTest.aDoubtThatTheGatewaysLostInACrashStillEndsInTime`. Before, 25 to 39 of 157 keys were late in each of its three cases, the last after 22 s. One audit of `tier-crashes` and `kill-all`, on 6 cores of a busy machine, then closed 348 keys, the slowest in 9.7 s. It failed on [slow refusals](load-K22-slow-refusals.md), with 265 and 442 ms.

**Cost.** If a stall begins within those 2 s and all callers close their refused keys, the true doubts end after 13 s, not 2. A caller whose retry comes later than 2 s is still taken for merely refused.

**What failed.** Doubting such writes for all 20 s of the hold. With a stall 5 s after a crash, 46 to 63 of about 155 true doubts were then late, where none had been. `aCrashDoesNotMakeTheClosesOfALaterStallUrgent` has that case.
