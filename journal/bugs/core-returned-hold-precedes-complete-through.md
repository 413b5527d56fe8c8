# While `accept-loss` ran, a held order was called gone, and then came back

**Found by** a model-run outside test of the store.

**How it showed.** A capture got 404, and `complete_through` passed the order's time. Seconds later the order was back.

**Cause.** Nothing stored said that a search was still to come.

**Fix.** A slot's record says so until the search has ended. Meanwhile such steps get 503, and its owners' pages claim no completeness.

**Tests.** `AfterALossTest.untilAHeldOrderIsBackItIsNotCalledGoneNorItsDayCompleteWhereverItsMerchantGoes`.
