# `replace --host` changed more of the topology than its host

**Found by** a model-run outside test of the operator's tools.

**How it showed.** After an upgrade, host b had a store heap of 320 MiB and the others 160. `replace --host d` on a gave b 160. And `up` on d, with a copy of a's edit, exited 2: "topology.yaml was older".

**Cause.** The host was added with an ordinary spec, whose settings every host takes. It was also put last, so an edit that had it elsewhere was another topology.

**Fix.** The spec names the version that it only adds hosts to. A host that has had that version keeps its settings of tiers; one that missed an `apply` takes the spec's. The new host keeps its place in the edit.

**A fault of the first version,** found by reading it: `apply` sent the spec in force again if its text was the same, and so with that mark. Host b could then not be given the others' heap. `apply` now takes the mark off.

**Other nodes moved too,** as a model-run check of a rolling upgrade showed. With two groups, adding d made the control group even the hosts out. It moved store-0 there, and then refused store-2 of the same group, with exit code 2. Such a spec now moves nothing: `ApplyTest.aHostThatIsOnlyAddedGetsNoOtherNodesUntilTheNextApply`, in the control module.

**Test.** `SetupTest.aHostKeepsItsOwnSettingsWhenHostsAreAddedUnlessItHasMissedAnApply`, `ReplacementTest.anEditThatOnlyAddsTheHostBecomesTheTopology`, and the script of this name. Before the fix, that showed both the lost heap and the exit code 2.

**Cost.** One optional field in the spec. A host on an earlier release ignores it, and takes the spec's settings as before.

**Limit.** An edit that changes more than the host is still set aside.
