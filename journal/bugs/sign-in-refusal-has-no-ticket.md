# A request that could not wait for a provider's key got no ticket

**Found by** the work on [slow fetches](sign-in-slow-fetch-loses-checkouts.md), which left it as a limit.

**How it showed.** All who were refused before a fetch were told to return in the second after it. They came as retries without a slot, and most got 429 `retry_budget`.

**Cause.** Admission never heard of them. Booking for a caller who is not known yet would have let strangers take every slot.

**Fix.** `AdmissionController.defer` spreads them at the pace of the spare, in a row of slots of their own. The ticket is signed for the subject that the token claims, so only that subject can use it, and no gateway remembers anything.
On its return such a request is paid for like any retry, and ranks below those with real slots.

**Tests.** `SignInTest.aRequestThatCannotOutwaitItsKeyGetsATicket` was the expected failure. It now runs on the real edge, since its stand-in could never have given a ticket. `DeferralTest` has the return, and strangers who use their tickets during a recovery.

**Cost.** A flood of made-up keys can fill that row. Callers with a truly new key are then told to wait for most of their patience, or get no ticket. Nobody else is affected.
A token that was never read, because the checker's queue was full, still gets no ticket.
