# A gateway that restarts during its move loses its name

**Found by** a model-run outside test of the operator's commands.

**How it showed.** The gateway was ready, with a certificate that lacked its address.

**Cause.** Certificates are issued for the hosts of the intended topology, and not for those that still serve.

**Fix.** They name the hosts of the view too. The links' certificate had the same fault. A certificate is now replaced only if it lacks a name, so the end of a move rewrites no files under a node that is starting.

**Cost.** A removed host's address stays in the certificates until a host is added.

**Test.** `SetupTest.aHostThatIsLeavingKeepsItsAddressInTheCertificates`, and the script of this name in `harness/finds`.
