# Naming a host moved its gateway to another port

Found by a model-run outside test. A topology without `hosts` was given some, the first at the address in use. `apply` exited 0, and the gateway's old URL refused connections.

**Cause.** A host with a new name was another host, and a node that moves within one address needs other ports.

**Fix.** A host whose name goes while exactly one other comes at its address is renamed in place (`Renaming`). Its nodes keep their processes. A folder that has the old name is told to add `--host`.

**Test.** `PlannerTest.theNodesOfAHostThatIsOnlyRenamedKeepTheirProcesses`. The test of a move within one address had used a renaming; it now brings two new hosts at that address, with the same assertions.

**Cost and limits.** A new machine that takes over a lost one's address is taken for it, so its replicas return as the old holders with empty disks.
