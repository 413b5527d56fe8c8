# No node could start once a lost machine's name stopped resolving

**Found by** a model-run outside test. Every node that started, on any host, ended with `UnknownHostException`, so the machine could not be replaced either.

**Cause.** A roster needed the address of every node in the map. A running node survived that error, but only by staying on its old map.

**Fix.** A host whose name does not resolve is in the roster without an address, and dials to it fail as they do to any dead machine. A thread tries the name each second, and the node takes a new roster once it resolves.
Only a node's own name is still needed for its start.

**Test.** `MapViewTest`. **Cost.** Each missing name delays a start by one failed look-up.
