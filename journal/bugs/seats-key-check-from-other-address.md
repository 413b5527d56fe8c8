# A gateway on a machine with two addresses can refuse everything

**Found by** a model-run outside test, trying to break [a fix](unconfirmed-token-key-serves.md), which caused it. Release 0.4.0 does not have it.

**How it showed.** A gateway refuses everything with 503 if a firewall admits only the topology's address of its machine, and that is not the machine's primary address.

**Cause.** Links leave from the node's own address, but the consoles that `TokenKeyCheck` asks through do not, so its key is never confirmed.

**Fix.** A node's consoles leave from its own address. Links, `Reach` and consoles now share that rule, in `Peer.sourceFor`. `SlotWatch` had the same fault and uses the same consoles.
While its key is unconfirmed, a gateway's line in `status` has `refusing=` and the reason.

**Test.** `RotationTest.aGatewayAsksFromItsOwnAddressAndSaysWhyItRefusesMeanwhile`, which saw 127.0.0.1 before.

**Cost.** None. An operator's commands still leave from the address that the kernel chooses.
