# A host that gains the store tier shares a zone

**Found by** a model-run outside check of earlier fixes.

**How it shows.** A pricing host became the fourth store host. Another then died, and its replica was never repaired.

**Cause.** `Specs.merged` keeps the zone that the host was dealt while it had no store.

**Fix.** Such a host is dealt a zone anew, among the store hosts. One that is taken back while it still has replicas keeps its zone.

**Test.** `SpecsTest.aHostThatGainsTheStoreIsDealtAZoneAnew`. A cluster that has such a host already keeps its zones until they are declared.
