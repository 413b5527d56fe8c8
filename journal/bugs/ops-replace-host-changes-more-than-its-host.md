# `replace --host` changed more of the topology than its host

**Found by** a model-run outside test of the operator's tools.

**How it showed.** After an upgrade, host b had a store heap of 320 MiB and the others 160. `replace --host d` on a gave b 160. And `up` on d, with a copy of a's edit, exited 2: "topology.yaml was older".

**Cause.** The host was added with an ordinary spec, whose settings every host takes. It was also put last, so an edit that had it elsewhere was another topology.

**Fix.** The spec names the version that it only adds hosts to. A host that has had that version keeps its settings of tiers; one that missed an `apply` takes the spec's. The new host keeps its place in the edit.

**Test.** `SetupTest.aHostKeepsItsOwnSettingsWhenHostsAreAddedUnlessItHasMissedAnApply` and `ReplacementTest.anEditThatOnlyAddsTheHostBecomesTheTopology`.

**Not shown.** The kept heap was seen on real processes. That the order of hosts made `up` exit 2 is only inferred: the test shows that the two topologies are now equal, and the case was not run again. An edit that changes more than the host is still set aside.
