# Refusals long after a fault

**Found by** `dark-zone` and the audit ([honest-holds](../honest-holds.md)).

**How it showed.** Polls that grow after a fault are refused for up to 90 s. A batch job's last refused keys pass at four a second.

**Cause.** A poll cannot be told from its own retry, so only its usual rate counts as new. Without first attempts, nothing funds retries.

**Still open; nothing was built,** because neither part can be served within the bound. Doubled polling, and the usual polling with its retries, are the same bytes at the same rate, and passing the second is 2x. The job has
1,200 refused keys and no later organic call, so the windows after the stall have room for 200 at most. The four a second already pass outside the budget.

**Test.** [The script](../../harness/finds/load-K29-refused-long-after-fault/run) stalls the store for 4 s. In one part polling then doubles; in the other the
job's last key is sent as the stall ends.

**Runs.** One run on 4 cores: 86% of the attempts to poll were refused 15 to 23 s after the stall, and 16% of the job's stalled keys were through within their
30 s. With the control no poll was refused; the job's control was not run.
