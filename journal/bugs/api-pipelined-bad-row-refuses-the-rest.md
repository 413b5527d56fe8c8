# A mistyped row in a pipelined upload got the good rows refused

**Found by** a model-run outside test.

**How it showed.** Of 600 pipelined price changes on an idle cluster, every tenth was `12.99`, and rightly got 400. After some 200 rows all the rest got 503 `overloaded`.

**Cause.** The time that a request waits for its caller's earlier requests is not the gateway's. `Http1Session` took it off only after an answer that came later. Behind one that was given at once,
a request kept the time at which it was read, and looked stale. Its refusal came at once too, and so on to the end.

**Fix.** A request is never ready before the one ahead of it. `PipeliningTest` failed without that, and the script holds with and without its control. It costs nothing.

**What failed.** Dating a request from when the connection became writable again, for callers who read slowly. A gateway's own unflushed answers also make it unwritable, so a backlog
from a freeze then looked new, and `ArrivalTest.behindAFullWindow` failed. A caller who stops reading for long may so still be refused; that was not reproduced.
