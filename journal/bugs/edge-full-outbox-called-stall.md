# A full outbox was called a stall

**Found by** a model-run outside test, without a script.

**How it showed.** With a full outbox and only top-ups arriving, most got 503 `stalled` in place of 429.

**Cause.** `GatedRoute.Reporter` took a refusal as `UNFAIR` for no sign of life, though the dependency had answered it.

**Fix.** It counts like the other refusals of a dependency that works.

**Test.** `PostponedTest.aTierThatRefusesEveryCallForItsOwnSakeIsNotCalledStalled`, which failed before. It was not rerun on real processes.

**Cost.** None.
