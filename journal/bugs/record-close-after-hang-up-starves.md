# A caller who hung up on a waiting write could not close its key for 30 s

**Found by** a model-run outside test.

**How it showed.** In a 4 s ledger stall, shoppers sent a checkout with a long deadline, hung up after 0.3 s and closed its key. Their closes got 429 until the whole backlog had gone, 31 to 34 s after the stall. The promise is 15 s.

**Cause.** The gateway ends a waiting write whose caller has hung up as a refusal. It marked a doubt only if the deadline had passed, so the key counted as [merely refused](record-retried-closes-amplify.md), though nobody had received the refusal.

**Fix.** A write that is refused or postponed after its caller has hung up leaves its key in doubt, whether it was waiting or in flight.

**Test.** `ClosingTest.aCallerWhoHungUpOnAWaitingWriteIsInDoubt`, whose cases all failed before, and [the script](../../harness/finds/record-close-after-hang-up-starves/run). `theBoundHoldsWhenEverybodyHangsUp` checks the bound in a crowd of such closes.

**Cost.** These closes share the room of the other doubts. If a whole stall's callers hang up and close, the spare cannot serve them all in 15 s, and other doubts wait among them.

**Still open.** The test's fourth case passes the bound by a few calls: one gateway, callers who send `Attempt` and close every refused key, and one in twenty who hangs up. It is kept as `urgentClosesAmongBookedOnesJustPassTheBound`, expected to fail. Over six seeds:

| | Worst window | Last doubt closed after |
|---|---|---|
| Before | 1.163 to 1.169 | 58 s |
| With the fix | 1.198 to 1.203 | 7.8 s |
| Before, with the same writes lost on their way to the gateway | 1.200 to 1.203 | 30 s |

So urgent closes among booked ones did this already, and hang-ups are one more way to it. The likely cause is the overdraft of booked retries, which urgent closes use without a slot; [a smaller one was tried before](load-K19-simulated-amplification.md). The fix stays, since the late closes were worse. Why the lost writes' closes take 30 s in this mix was not looked into.

**Not changed.** A refusal that is decided before the gateway learns of the hang-up, or is lost on its way, still looks received. The dead request still gets a slot, since its caller may send the key again.
