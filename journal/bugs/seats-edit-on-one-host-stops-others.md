# An edit of `base_port` on one stopped host made other hosts' nodes exit

**Found by** a model-run outside test. The edit was accepted while the other hosts served. Taking it back made a newer map with other ports, which spread.

**Cause.** Beside running hosts only another *shape* was refused. And each change of `base_port` numbered all ports afresh, which after any `apply` is not how they were.

**Fix.** `init` and `up` also refuse another `base_port` or `tls` when nodes answer under the present ones. A change of `base_port` now moves every port by the same amount,
so one that is taken back changes no port even if nobody could be asked. `public_admin` is left free: it concerns one host only, and hosts that come up one after another differ in it for a while.

**Tests.** `ClusterFolderTest.aStoppedHostCannotChangeItsPortsAloneAndComesUpThroughAnyGateway`, and `SetupTest.aBasePortThatIsChangedBackGivesEveryNodeItsOldPorts`.
