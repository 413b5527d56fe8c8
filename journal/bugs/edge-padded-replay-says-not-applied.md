# A paid checkout with a padded key was replayed as not applied

**Found by** a model-run outside test, trying to break [the fix for padded keys](ops-padded-key-pays-twice.md).

**How it showed.** A checkout paid under the bare key `k ` got 410 `not_applied` when it was sent again, once the quoted `"k "` had been closed.

**Cause.** `PaddedKey` chose the padded spelling whenever that was settled, even if it was merely closed and the write had been applied without its spaces. HTTP/2 had this before, by the code; the earlier fix brought HTTP/1.1 to it.

**Fix.** If the padded spelling is `not_applied`, the bare one is looked up too, and stands if it is applied. A look-up that is answered with a rejection now refuses the write, where it had counted as `open`.

**Test.** `AttemptTest.aPaddedKeyThatWasNotAppliedGivesWayOnlyToAPaymentWithoutThePadding`, which failed before.

**Cost.** A second look-up, for such keys only.
