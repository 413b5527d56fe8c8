# Closing a key takes over 15 s

**Found by** the runs at a million requests a second ([million](../million.md)).

**How it showed.** In two overloaded runs, 5 and 30 keys took over 15 s to close.

**Cause.** Not known for an overload, and **still open**. A simulation of two gateways at 130% of capacity closed all keys in doubt within 4 s, at 13,000 and at 135,000 checkouts a second.
So it did not bear out the guess that a full table of refusals forgets a doubt before its key. Another guess is untested: a caller timed out on a refusal that the gateway had sent in time, so its close was not urgent.

**Test.** [The script](../../harness/finds/load-K24-slow-close/run) stalls the ledger for 4 s at 130% of capacity, and reads the check of closes.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: of 17,898 keys, one took 44.6 s to close. The generator stalled in that run,
which voided the check of recovery but not this one. The control was not run.

## After a crash of the gateways

**Found by** [the outside audit](audit-of-the-fixes.md): one close took 19.2 s after `tier-crashes`. That record was not read again; a simulation of the round shows the same.

**Cause.** A caller who sends no `Attempt` gets `unknown`, the gateways crash, and the new ones refuse its retry. To them the key was merely refused, so its close gets only what booked retries leave. The account of room has no part: it binds
under 500 requests a second, and the audit sends 1,200.

**Still open.** `ClosingTest.aDoubtThatTheGatewaysLostInACrashEndsLate` is expected to fail: 25 to 39 of 157 keys are late in each of its three cases, the last after 22 s.

**What failed.**

| An unmarked write that is refused counts as in doubt | Result |
|---|---|
| For all 20 s of a hold | With a stall 5 s after a crash, 46 to 63 of about 155 true doubts were late, where none had been. `aCrashDoesNotMakeTheClosesOfALaterStallUrgent` has that case. |
| For 2 s after a silence | The test passed, and an audit of `tier-crashes` and `kill-all` closed 348 keys within 9.7 s. But it [made closes late after a mere pause](edge-pause-makes-refused-closes-urgent.md), and was undone. |
