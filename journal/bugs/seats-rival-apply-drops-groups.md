# An `apply` that was held up removed a store group

Found by a model-run outside test. An `apply` that only raised a heap was paused while another added a group. It then removed that group, with half the accounts, and exited 0.

**Cause.** Fewer groups were refused on the map that the command first read. After a lost race it planned again on the newer map, without that check.

**Fix.** The rule is in `Planner.plan`, so no plan can take away a listed group. The same mistake was in the steps: a move began, or a node restarted, on a newer map than the one on which
that had been found safe. Each now takes effect only on that very map (`Steps.advance`), and `replace` [asks its questions again](seats-two-replaces-end-a-shard.md) for each version.

**Test.** `PlannerTest.noPlanTakesAwayAGroupThatHasBeenListedMeanwhile`.

**Cost and limits.** None.
