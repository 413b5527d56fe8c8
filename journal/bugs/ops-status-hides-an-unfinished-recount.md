# `status` was healthy while limited products awaited a recount

**Found by** a model-run outside test of the operator's tools.

**How it showed.** `accept-loss` was killed after the acceptance. Checkouts of limited products got 503 `history_lost`, and `status --check` passed.

**Cause.** Nothing reported products in doubt.

**Fix.** A replica that refuses a reservation for that reason shows `awaits_recount` until the next recount, or for five minutes, and the check fails. On the host that ran the command, `status` also names it as unfinished.

Counting the products in doubt was rejected: it takes a scan of all products, or a stored count that moves must carry. So on other hosts `status` is silent until the first such checkout has been refused.

**Tests.** `RecountTest.aPaidUnitComesOffOnce`, `CheckupTest.aGroupThatCommitsMayStillRefuseCallers`.
