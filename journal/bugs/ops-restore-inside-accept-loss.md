# A cut from the middle of `accept-loss` restored to books that never balanced

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A backup fell between the acceptance and the booking. In the restored cluster the books were off, a held order could not be voided, and `accept-loss` knew of no loss.

**Cause.** Only a file in one host's folder said that the second half was owed.

**Fix.** The store now marks a loss's slots until they are reconciled, and `accept-loss` resumes on that mark. It clears the mark last, after the booking; at first it did so before, which left a shorter window of the same kind.
Booking whenever the books differ would have needed no order, but would let the command hide a difference that no loss has caused.

**Test.** `RolledBackShardTest` runs the steps in their new order. No test takes a cut between them.
