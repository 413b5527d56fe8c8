# `status` was healthy while limited products awaited a recount

**Found by** a model-run outside test of the operator's tools.

**How it showed.** `accept-loss` was killed after the acceptance. Checkouts of limited products got 503 `history_lost`, and `status --check` passed.

**Cause.** Nothing reported products in doubt.

**Fix.** Format 8 stores which losses have yet to be reconciled, which is the command's last step. A replica with such a slot shows `awaits_recount`, and the check fails. On the host that ran the command, `status` also names it as unfinished, in any format.

A first fix had replicas remember for five minutes that they had refused such a product. It was silent until a checkout failed, and went once the fact was stored.

**Tests.** `RecountTest.aPaidUnitComesOffOnce`, `CheckupTest.aGroupThatCommitsMayStillRefuseCallers`.
