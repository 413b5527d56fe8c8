# A stopping gateway lost the answers of callers on slow links

**Found by** a model-run outside test, also with stock `nghttp` on a link of 256 kbit/s.

**How it showed.** After a SIGTERM, 3 of 3 HTTP/2 connections lost the answer to a checkout that was paid.

**Cause.** The gateway closed the socket once its last answer was with the kernel. The caller's next `WINDOW_UPDATE` met a closed socket, and the reset threw away what had not been delivered. HTTP/1.1 had the same
fault for a caller who pipelines: it waited a fixed second after `Connection: close`, and not at all if the connection was idle.

**Fix.** Both protocols close through `Linger`. It ends the output and drops further input. It closes when the caller does, or when the caller's TCP has acknowledged the end and a caller who still sends has had a second to read.

**Test.** `LingerTest`, which failed before for both protocols. The script now loses no answer.

**Cost.** A slow caller can keep a stop waiting up to the drain's limit of 31 s. One that has vanished keeps it for 1 to 5 s.

**Not chosen.** Waiting until every caller closes. One device that has lost its network would make each stop take the whole limit.
