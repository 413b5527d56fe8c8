# `apply` that gave a host its DNS name stopped that host's stateless nodes

**Found by** a model-run outside test.

**How it showed.** A host's address was changed to a name of the same address. `apply` exited 0 on every host. That host's gateway, pricing node and ledger then exited, and nobody started them.

**Cause.** A moving node keeps its ports, so the old process answered at the new address. Another host's `apply` took that for the new one being ready, and listed it.

**Fix.** A node's status has its address as the map spells it, and `Census.ready` compares that. The node's own host then restarts it, as for any other change of address.

**Test.** `CensusTest.aNodeIsNotReadyUnderANewNameOfItsAddressWhileItsOldProcessAnswers`, which failed without the comparison, and the script.

**Cost.** None. The tester also saw `apply` exit 2, with nothing changed, if the renamed host's is the first: it finds the ports in use. That was [fixed later](ops-renamed-host-cannot-apply-first.md).
