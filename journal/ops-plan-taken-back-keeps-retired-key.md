# A gateway whose plan was taken back comes into service with a retired key

**Found by** an independent tester, trying to break [the wait for arriving nodes](ops-rotate-skips-arriving-host.md). The code before it does the same.

**How it showed.** An `apply` launched a gateway on a new host, which then froze. The plan was taken back, the token key was rotated and retired, and the `apply` was repeated. The gateway woke, was put into service, and took only the retired key.

**Cause.** It never saw the map that lacked it, and the new plan has the same posting. A gateway checks its key only when it starts, and `apply` compares none.

**Still open.** No fix was tried. [The script](../harness/finds/ops-plan-taken-back-keeps-retired-key/run) shows it.
