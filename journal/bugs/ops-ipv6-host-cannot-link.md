# An IPv6 host could not link with an IPv4 one

**Found by** a model-run outside test: `apply` moved the ledger to `::1`, exited 0, and every checkout got 503 from then on.

**Cause.** A link leaves from its node's own address, and a socket that is bound to one family cannot reach the other.

**Fix.** Towards the other family the kernel chooses the address. The machine needs a route there, as any two hosts do.

**Test.** `AddressesTest.nodesOfDifferentAddressFamiliesLink`.

**Not fixed.** `apply` still takes a node that says `ready` for one that the others can reach.
