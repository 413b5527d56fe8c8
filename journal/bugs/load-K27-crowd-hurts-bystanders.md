# A crowd hurts its bystanders

**Found by** `flash-crowd` and the audit ([full-gateway](../full-gateway.md)).

**How it showed.** The other shoppers finished 57 to 90% of their requests, not 95%. Beside one hot party they got 92 to 99% good answers.

**Cause.** The machine is full, and [the crowd's cart edits](load-T9-carts-ignore-hot-merchant.md) cannot be told from the others'.

**Still open.** No fix was tried with this test.

**Test.** [The script](../../harness/finds/load-K27-crowd-hurts-bystanders/run) runs `flash-crowd`. The single hot party is left to `harness/audit/run --crowds`,
which was not run.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: the others finished 82%. That capacity was of the mix `steady`, whose nodes
have six cores where these have five, so the load was up to a fifth too high. The script now searches with the mix `overload`, and has not been run since. The
control was not run.

**Since [the admission controller](../admission-core.md).** One run on 8 cores, with 70,000 a second for 100%: the others finished 95.7%, and 91.6% of their checkouts. 5.7% of those are at the hot merchant. Fairness itself did not change, and the load was lower than above.

**Since a crowd takes no slots.** Bystanders are now booked, but a full machine refuses many on their return. [It is still open](../heavy-callers.md#the-crowd-took-the-slots-too).
