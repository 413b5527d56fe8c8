# A suspended pricing node charged a replaced price

**Found by** a model-run outside test.

**How it showed.** A pricing node's machine was suspended for 35 s while a price was raised. On waking it accepted checkouts at the old price.

**Cause.** The age of the copy was counted on the monotonic clock, which leaves a suspension out.

**Fix.** `Suspensions` notices when the wall clock gains over a second on it. Prices that were confirmed before then count as too old.

**Test.** `CatalogTest.aCopyFromBeforeASuspensionIsNotUsedHoweverYoungItSeems`, which failed before, and `SuspensionsTest`. In the script all 149 answers are now 409.

**Cost.** Two readings of a clock for each basket. A wall clock that is set forward costs the copy until its next poll. A machine whose two clocks both stand still cannot notice.
