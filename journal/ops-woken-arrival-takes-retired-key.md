# A woken gateway whose plan was taken back takes the retired key until it gets the map

**Found by** trying a limit of [the fix for arriving gateways](ops-plan-taken-back-keeps-retired-key.md) on real processes.

**How it showed.** An arriving gateway was frozen, its plan was taken back, and the token key was rotated and retired. Eight checkouts with the retired key were sent to its port, and it was woken. All eight paid.

**Cause.** It checks its key again only when it gets a newer map, and the tiers behind it take its calls meanwhile.

**Still open; nothing was built.** Left to try: the repeated check that [a frozen spare](ops-rotate-skips-running-spare.md) needs, or tiers that refuse a gateway which their map lacks.

**Test.** [The script](../harness/finds/ops-woken-arrival-takes-retired-key/run). Its control holds.
