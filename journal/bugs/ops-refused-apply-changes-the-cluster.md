# A refused `apply` had changed the cluster

Found by a model-run outside test. With a mistyped `gateway_certificate`, `apply` exited 2. It had stopped a gateway and planned a store group.

**Cause.** The certificates were first looked at after the plan was in the map.

**Fix.** They are made in a throwaway copy of `tls/` beforehand (`Rehearsal`), so every check that they have runs first. Anything that fails once the plan is in the map now exits with 1, and says that the change is not finished.

**Test.** `HostsTest.aHostTakesOverFromAnotherUnderLoad` begins with such an `apply`.

**Cost and limits.** None.
