# A restore into a new topology dropped `offers: required` and `limits`

**Found by** a model-run outside test of the procedure for a lost region.

**How it showed.** The new topology repeated what the manual listed. Every command exited 0, and then a checkout without an offer and one of a blocked caller both paid.

**Cause.** A folder from `init` kept its own topology, and only its groups and opening credit were compared with the cut's.

**Fix.** `restore` adds the cut's guards to that topology and says so. A limit that the new topology gives for the same caller wins. All hosts have the same two inputs, so they come to one charter.
Refusing would have cost another `init` and another copy to every host, in the middle of a disaster. A written `offers: optional` does not count, since `init` records a topology without it; `apply` lifts the guard.

A guard that was set after the cut is forgotten, like every later write.

**Test.** `SeedingTest.aTopologyThatIsSilentOnTheCutsGuardsGetsThemOnEveryHost`.
