# A removed issuer was accepted behind a cut, and after `recover`

**Found by** a model-run review of [the earlier fix](sign-in-removed-issuer-outlasts-apply.md), and then shown on real processes. A model-run outside test of the operator's tools also found it, with top-ups after `recover`.

**How it showed.** Two of five hosts were cut off, with the gateway and two of a group's three replicas. `apply` removed an issuer on the other side, and returned 0. The issuer's token then read its account with 200. After `recover` on the cut-off side, the gateway still took the token.

**Causes.** `apply` waited only for the nodes that the control group heard. And `recover` trusted the survivors' view, however old.

**Fix.** [A removal ends once most voters of every group have saved it](../issuer-removals.md). Replicas tell each other the count of removals. `recover` leaves the issuers out unless the survivors must have heard of every removal.

**Cost.** A removal waits for a store group that is down. After a `recover` that lost two replicas of every group, providers' tokens get 401 until an `apply`.

**Wrong guess.** Freezing the two hosts showed nothing, since they had the new view once they woke. It took a packet filter.

**Test.** `WrongAnswersTest` has the wait and the recovery, and `TokenFloorTest.aLeaderWhoseViewLacksTheRemovalHearsOfItFromItsVoters` the replicas' part. The script of this name is in `harness/finds`.
