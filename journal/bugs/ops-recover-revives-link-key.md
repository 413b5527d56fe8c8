# `recover` brought a retired link key back

**Found by** a model-run review, and then shown on real processes.

**How it showed.** Host c was down for `rotate link` and `--retire`. The others were lost, and c recovered with the retired key as its only one. When a returned, `recover` there took c's refusals for silence, and drew a third identity.

**Cause.** A recovery drew a new token key, but kept the link keys of a view that may be old.

**Fix.** The charter has a new link key beside the old ones, with which it is handed out. The new control group's first entry retires those. A host that joins forgets the key in its file and the one that its agent started with, since the recovered view may never have had them, and they would pass for the operator's.
`recover` is refused while a host's agent answers with another key.

An ordinary rotation after the recovery was rejected: it waits for the lost hosts, without end if they had most of the store.

**Cost.** A host that returns needs a copy of `link.key`: nothing else tells it from a holder of the retired key. As in any rotation, the new key crosses links that the old one opens.

**Tests.** `ControlGroupTest.aRecoveryEndsEveryLinkKeyThatTheLostHostsMayHaveRetired`, the system test `RepairTest.aLostControlGroupIsRecoveredAsAnotherClusterWithAllItsData`, and the script of this name in `harness/finds`.
