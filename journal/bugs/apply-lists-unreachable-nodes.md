# apply put nodes in service that their callers could not reach

**Found by** a reading of the code.

**How it showed.** A new pricing node was on a host whose name the gateway could not resolve. `apply` said "In service", and only then waited for the name. With a firewall in the way it would not have waited at all,
and would have removed the nodes that the new one replaces.

**Cause.** A node's readiness depends on no other node, on purpose, and `Steps` asked for nothing else.

**Fix.** Before an arrival is listed, it and one node of each neighbouring tier on each other machine try to connect, in the direction of the calls (`Routes`, and the console's `reach`).
`apply` waits while a route is missing, and names it. Nodes that are silent, leaving or moving away have no say, so a dead or cut-off host can still be removed.

**Test.** `StoreHostTest.aNewNodeIsNotListedWhileItsCallersCannotReachIt`, which failed before.

**Cost.** One more round of questions for each step, on several machines only. A cluster whose firewalls keep each machine's calls to itself cannot add nodes until they are open.
The probe is a TCP connection, so it misses a path that drops only large packets.
