# A host from a history that was given up undid later settings

**Found by** a model-run reading of [the kept views](../kept-views.md), and then shown in the control group's simulation.

**How it showed.** A cluster went back while one host was off, and an operator then applied a topology. The host returned with a higher version, and the control group took its view whole. The topology was undone, and so would a new token key have been.

**Cause.** Versions repeat after a rollback, so a higher one need not have gone on from the present state.

**Fix.** The view counts the operators' applies, and has a digest of each of the last 32 with all before it. If the higher view lacks the group's last apply, its nodes, groups and slots are still taken, and the group's own spec is applied to them again. The token keys stay too, unless the other ring could have grown from them.

| Option | Verdict |
|---|---|
| Each `apply` raises the version to the wall clock | It rests on a clock, and `recover` would need it too. |
| Pass over a view that lacks the last apply | That host may be the only one that knows of an added group, and of the slots that moved there. |
| **The shape from one view, and the settings from the other** | Chosen. A group that the later topology lacks is then drained as usual. |

Only the last was built. Our first merge kept the spec's count of removed issuers. By reading, the store would then have refused all gateways if the other history had removed more, so the merge counts one more than both.

**Tests.** `ControlGroupTest.aHostFromAHistoryThatWasGivenUpUndoesNoLaterApply`, `norALaterChangeOfTheTokenKey`, and `aViewThatHasGoneOnFromTheLastApplyIsTakenWhole`. They give the host only its view.

**A gap in that fix.** A model-run outside test on three real hosts showed that the given-up key still returned if its history had retired more keys. We had taken any key below the other ring's floor for one that it had retired. Now the other ring must list each of our keys, and a kept key gets a version at or above that ring's floor. `norOneThatRetiredMoreTokenKeys` shows it.

**Cost.** Up to 260 bytes in the view.

**Left.** The other view wins as before if it has more replicas in each group, or 32 applies more, or if an earlier release made the apply. Link keys, drains and replacements are not merged. The returning host's own gateways go by its view until they hear the merged one.
