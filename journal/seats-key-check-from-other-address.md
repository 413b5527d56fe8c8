# A gateway on a machine with two addresses can refuse everything

**Found by** an independent tester, trying to break [a fix](unconfirmed-token-key-serves.md), which caused it. Release 0.4.0 does not have it.

**How it showed.** A gateway refuses everything with 503 if a firewall admits only the topology's address of its machine, and that is not the machine's primary address.

**Cause.** Links leave from the node's own address, but the consoles that `TokenKeyCheck` asks through do not, so its key is never confirmed.

**Still open.** No fix has been tried. `ConsoleClient` could bind that address, as `Links` does. `harness/finds/seats-key-check-from-other-address/run` shows it.
