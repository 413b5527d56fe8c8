# A gateway's pause refused patient callers with new tokens

**Found by** a model-run outside test of signing in.

**How it showed.** 500 checkouts a second with deadlines of 21 s, each with a provider's token that was not cached. Of the 2,000 that met a pause of 4 s, 501 got 503 `overloaded`. With cached tokens none does.

**Cause.** The checker's queue holds 1,024, so that a lasting flood is refused quickly. A pause's backlog reaches it all at once. Those that fitted [passed for fresh](shop-new-tokens-pass-the-bound.md).

**Fix.** A request that lay through a pause, and whose deadline outlasts a stall, joins those whose wait for keys is over. Memory limits that line, and it takes turns with newcomers.

**Test.** `SignInTest.moreNewTokensOutwaitAPauseThanTheCheckersQueueHolds`.

**Cost.** Newcomers get half of the checker until the backlog is through.
