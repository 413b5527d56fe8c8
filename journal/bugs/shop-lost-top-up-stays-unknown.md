# A top-up whose credit was lost is `unknown` for ever

**Found by** a model-run reading of the manual's caveats.

**How it showed.** A shopper's group lost a top-up, and the loss was accepted. Every replay then waited until its deadline, and ended `unknown`.

**Cause.** The answer waits for the credit, and nothing told a lost credit from a late one.

**Fix.** As [for refunds](ops-refund-of-lost-credit-waits-for-ever.md): a credit is lost if it is missing once settlement is complete through the replay's time. The answer is the 201, with `credit_lost`.
An error was rejected, since the key is applied, and clients take that to mean 2xx. So was a second delivery, since the lost history may have spent the first.
While the loss is not accepted, the group says nothing of a missing credit: newer disks may yet bring it back.

**Test.** `PaidAgainTest`, which also holds a credit up.

**Cost.** A replay that has waited a quarter of a second makes its ledger ask all groups for their progress, as a reader of events does. The proof takes up to 3 s.
