# Hosts that share a home folder took each other's votes for their own

**Found** as a lead from the code of [the receipts](map-votes-forgotten-or-overruled.md), and then shown by a test.

**How it showed.** A host that had missed a vote reported that it had forgotten one, and so did not count while another host was silent.

**Cause.** Receipts were filed by the cluster's id and the folder's path, which such hosts have in common.

**Fix.** They are filed by the host's name too. A folder that has no name yet goes by the receipts of all, as before.

**Test.** `SharedHomeTest.anotherHostsVoteIsNotTakenForAForgottenOne` failed before. It was not tried on real processes; `harness/finds/seats-old-map-votes-again/run` still holds.

**Cost.** A host that is renamed, and then goes back to an old copy, sees only the receipts of the name that it starts under.
