# A woken gateway whose plan was taken back takes the retired key until it gets the map

**Found by** trying a limit of [the fix for arriving gateways](ops-plan-taken-back-keeps-retired-key.md) on real processes.

**How it showed.** An arriving gateway was frozen, its plan was taken back, and the token key was rotated and retired. Eight checkouts with the retired key were sent to its port, and it was woken. All eight paid.

**Cause.** It checks its key again only when it gets a newer map, and the tiers behind it take its calls meanwhile.

**Narrowed, and still open.** An arrival now has [the lease of a spare](ops-rotate-skips-running-spare.md), so it judges no token if it wakes more than 5 s after it last asked. Taking the plan back, rotating and retiring may take less.
The script did not show the bug afterwards, but on a busy machine, and the woken gateway closed the connections unanswered, so that proves little.
By the code, a gateway that was in service when it froze, and was then removed, has no lease and does the same however long it slept; that was not tried.

Left to try: `--retire` waits until 5 s after the new key came into use, or tiers refuse a gateway which their map lacks.

**Test.** [The script](../harness/finds/ops-woken-arrival-takes-retired-key/run). Its control holds.
