# A refund that its merchant had lost could be paid again

**Found by** a model-run reading of the store.

**How it showed.** By reading: the refund's key was open again, and the order's status had gone back, although the shopper had the money.

**Cause.** Nothing compared refunds after a loss.

**Fix.** The merchant gets the refund back, with its key. If its balance no longer covers it, the refund is listed as unsettled instead.

**Tests.** `AfterALossTest.aRefundThatOnlyItsMerchantHasLostIsNotPaidAgain`.

A model-run outside test then showed refunds being declined before the lost captures that had paid for them were back (`losses-refund-restored-before-its-cover`). They are now offered again at the end. Only that script tests it.
