# A running spare of the old release did not keep the way back open

**Found by** a model-run outside test of upgrades.

**How it showed.** A host had only a spare gateway, which served. Upgrading the other host raised the format, and that gateway exited.

**Cause.** `FormatStep` asked only the nodes that an agent would start.

**Fix.** It asks every process that it hears, and agents now say which format their nodes will know. A host that has only spares must be heard, since a pause would otherwise hide them.

**Cost.** The format waits for the agents too, and for a host of spares that is down. The rule is the control group's, so it holds once that group's leader has this release.

**Test.** `ControlGroupTest.aSpareThatRunsAndAHostsAgentHoldTheFormatBackToo`.
