# One machine under two names held a group's majority

**Found by** a model-run outside test: `init` took two store hosts with one address, and read `10.0.2` as 10.0.0.2.

**Cause.** The rule against two store hosts counted names, and the JDK accepts the short forms of an IPv4 address.

**Fix.** An IPv4 address needs four numbers. `init`, `up` and `apply` refuse new hosts among which some store hosts share an address off loopback, and others do not.
A cluster that already has such hosts still starts. Two DNS names of one machine are not noticed.

**Tests.** `TopologyTest.twoStoreHostsCannotBeOneMachine` and `mistakesAreNamed`.
