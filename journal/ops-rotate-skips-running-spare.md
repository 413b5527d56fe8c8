# A running spare gateway that misses a rotation keeps the retired key

**Found by** an independent tester, from a limit of [the fix for arriving gateways](ops-plan-taken-back-keeps-retired-key.md).

**How it showed.** A spare gateway served on a host with no other node, and was frozen during `rotate token` and `--retire`. Both exited 0. When it woke, the retired key paid there and the new one got 401. `status` did not name it.

**Cause.** `Rotation.matters` takes a silent spare for a stopped one, and a gateway in service checks its key only when it starts.

**Tried on paper.** Waiting for silent spares brings back [the rotation that cannot finish](backup-rotate-blocked-by-spare.md).

**Still open; nothing was built.** Left to try: a spare repeats its `TokenKeyCheck`, and judges no token while its last answer is old. That must not end a healthy gateway whose host is only a step behind in a rotation.

**Test.** [The script](../harness/finds/ops-rotate-skips-running-spare/run). Its control holds.
