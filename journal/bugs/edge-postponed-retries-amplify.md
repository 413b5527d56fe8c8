# Retries after order_not_settled or history_lost counted as first attempts

**Found by** a model-run outside test, who saw 1.84x once.

**How it showed.** In simulation, callers who came back each second through 4 s of such answers brought 5.0 times the organic calls.

**Cause.** These refusals travel as answers, and the gateway forgot a key once it was answered.

**Fix.** `FlowAdmission` sees such a caller off as it does any refused one, so the key is remembered and its return is paced.

**Test.** `PostponedTest.theirUnmarkedRetriesStayUnderTheBound`: 5.0x before, at most 1.2x after.

**Cost.** The gateway reads the top-level fields of each answer. A refund that returns after `order_not_settled` can meet 429 `retry_budget`.
