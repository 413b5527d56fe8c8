# A gateway accepts a retired key that was left in `token.key.next`

**Found by** trying a limit of [the fix for stale next keys](ops-restore-revives-stale-next-key.md) on real processes.

**How it showed.** A stopped spare's host was given the next key, and missed that rotation and the one after it. It was then given the key files, but its `token.key.next` was not deleted, though the manual says to. Its gateway started, and the retired key paid.

**Cause.** The store's hosts tell a starting gateway only whether its previous key is retired. They are not asked about its next one.

**Still open.** An attempt was written, and dropped untested for lack of time. A replica answered `NEXT_RETIRED` for a next key that its host had replaced and did not hold. The gateway withheld that key unless two replicas had no objection, and asked again every second while it did.
It changes how ordinary gateways start, so it needs all the rotation tests.

Left to try: they also name a next key that they have replaced and do not hold. An operator may choose a retired key again, so the gateway must take it up once they hold it, or that rotation never finishes.

**Test.** [The script](../harness/finds/ops-gateway-takes-stale-next-key/run). Its control holds.
