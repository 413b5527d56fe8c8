# An election in the control group counted as a cold start

**Found by** a model-run check of [the wait for the archive](record-late-archive-lets-keys-pay-again.md), which caused it. No release has it.

**How it showed.** The archive was down. While a store group was stopped, the control group's members restarted in turn. The store group then took no checkout, though the control group had run throughout.

**Cause.** Only the leader knew that a mark had come from the group itself, and it forgot that at an election or after a pause of 1 s.

**Fix.** A leader tells its followers, and a new one keeps what it was told in the last 5 s.

It is not enough that one member or replica ran through: it may have been cut off while the others went on, and then went back. So a store group still waits if it and the control group have both lost their majority.

**Tests.** `WitnessTest`, and the script of this name in `harness/finds`.
