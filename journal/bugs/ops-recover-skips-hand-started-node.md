# `recover` did not restart a node that was started by hand

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A gateway was stopped for a rotation, and started again. A later `recover` waited two minutes and failed, and the gateway kept the old identity.

**Cause.** Without `restart`, the agent looks for running nodes only when a view arrives. It took the nodes to restart from that old list.

**Fix.** It looks again when it is given a recovered view.

**Test.** `RepairTest.aLostControlGroupIsRecoveredAsAnotherClusterWithAllItsData`, among the system tests.
